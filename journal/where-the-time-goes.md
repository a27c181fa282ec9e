# Where the main job's time goes

## The question

At caf34bae, 1,000 replicas at peak had a p99 of 2.9 s. Is that because the replicas are busy, because a few machines are slow, or because all wait for each other?
One machine cannot say: it holds a hundred replicas, among which a write takes two hops, and no host steals its time unevenly.
So one run of 1,000 on 80 machines stamps each stage of sampled writes, with a tenth of the machines holding each replica to 0.16 cores.
