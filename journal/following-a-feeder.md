# Following a feeder

## The problem

Among 1,000 replicas, those held to 0.16 cores showed about 650 operations a second, and fell behind for good.
