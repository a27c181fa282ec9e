import sys,glob,collections,json
ev=collections.defaultdict(list)
for f in glob.glob(sys.argv[1]+'/*'):
    for l in open(f):
        p=l.split()
        if len(p)==3: ev[p[0]].append((int(p[1]),int(p[2])/1000))
try:
    r=json.load(open(sys.argv[2]))
    print(*[f"{k}={r.get(k)}" for k in "ok p50_ms p99_ms commit_p50_ms commit_p99_ms cpu_us_per_op disk_write_bytes_per_op machine_idle_percent harness_cores worst_minute_stolen_percent worst_minute_fsync_p99_ms generator_late_p99_ms rss_mb".split()])
except Exception as e: print(e)
if ev:
  t0=min(t for t,_ in ev['write'])+5000; t1=max(t for t,_ in ev['write'])
  print('name n/s mean p50 p99 max')
  for k,v in sorted(ev.items()):
    d=sorted(x for t,x in v if t0<=t<=t1)
    if d: print(k,round(len(d)*1000/(t1-t0)),*[round(x,1) for x in (sum(d)/len(d),d[len(d)//2],d[len(d)*99//100],d[-1])])
  for k in ('write','fsync','step'):
    b=collections.defaultdict(list)
    for t,x in ev[k]:
        if t0-5000<=t<=t1:b[(t-t0)//500].append(x)
    print(k,*[round(sum(b[i])/len(b[i])) for i in sorted(b)])
