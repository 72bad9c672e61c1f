# X4305: a third gate hid the seals of the controllers

**Found by** the second check of runs and origins, on real processes.

Keys were sealed at one of two gates and the controller. That gate lost power, a third joined, and the controller stopped. 24 of 24 keys got a second answer, since a site of three needs no controller for a census.
The cause, fix and test are those of [X4301](X4301-census-spares-the-only-holder.md).
