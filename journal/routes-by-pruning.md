# Routes by pruning

## The problem

On 1,000 replicas at peak the median was 644 ms, where a model of the same design gave 294.

## What was chosen

A busy reader watches each author's first operations, and keeps the two links whose copies came in the fewest hops ([package routes](../internal/sync/routes/routes.go)).
