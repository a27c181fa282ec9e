# Runs on many machines

Each run is listed with the question that it was to answer. The machines have 8 shared cores. Links between them have a round trip of 100 ms, 2% loss each way and an MTU of 1,500,
and go through tunnels that use the machines' own cores.

## 1,000 replicas with stripes

**The question.** [Stripes](stripes.md) halve the delay in a model of 1,000 replicas, and in the simulator with 200. An earlier trial of them on 1,000 real processes gained nothing.
Was the allowance for pushes the cause, or do the extra packets cost a real replica more than they save? One machine holds too few replicas for a write to take more than two hops, or to have 128 parents.

## 300 replicas on 24 machines: what a busy replica should give up

**The question.** Which of the three things that a busy replica does turns the stripes off: reading fewer lists, taking longer steps, or taking late receipts for a queue?
The hosts steal time unevenly, which one machine does not imitate. The density is the same as above.
