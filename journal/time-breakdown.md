# Where the time goes at full size

## Question

`production` has never had a checked run on 30 machines with 600M edges. One 32-core machine cannot show three things, and they decide what to speed up:

1. Do the servers compute, send, wait for the disk or wait for each other, when each hop crosses a network and each node holds a tenth of the shards?
2. Which machines finish the load and the catch-up last, and why?
3. Do 600M edges with UUID keys fit 16 GiB machines at all?

The smallest cluster that answers this is the `fleet` profile itself: 30 servers of 4 cores, and six generators of 8.
