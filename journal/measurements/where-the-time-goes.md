# Where the time goes, on sixty hosts

## The question

At the customer's peak, how far are a write and a cut from what the hardware allows, which hosts are last, and do they compute, or wait?
One machine of 32 cores cannot tell: its 72 nodes wait for each other's cores. The tail depends on the number of hosts, so fewer than 60 would not answer.
