# The way through the hubs

## The first question

The median of 40,000 phones was 507 ms, and that of a tenth of them 339. How full are the steps of a hub that has as many links as in the whole network, and at which stage does a write wait?
One machine has no tunnels, and cannot hold 2,500 real phones for each hub. This takes 7 hubs and 4,700 phones, on 34 machines.

## The second question

What do shorter steps of hubs, and then a mesh, gain on those machines? And what does the mesh gain and cost among 60 real hubs? That takes the same 34 machines, and 53 more for the hubs.

## The third question

What is left of the tail with all the changes, and when three machines in 27 have half of the cores, as an eighth had in effect in the large run? Do pushes every 100 ms, and not 70, help those? That takes 37 machines.

## The fourth question

Are 1,000 replicas without hubs no worse for these changes, and are their first ten seconds within a second? One machine holds a hundred, so this takes 80, on which the old build and the new take turns.

## The fifth question

Is the mesh of 60 hubs `ok` now that a revived hub no longer crashes? And what do all the changes gain on a tenth of the network, when the old build and the new take three turns on the same machines? That takes 87 machines, and then 34 of them.
