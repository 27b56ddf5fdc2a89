# W27: after an outage, a point held writes from after its time

**Cause.** The date came from the lag's upper bound, which adds the clocks' drift at each hop, and only 1 s was allowed for that.

**Fix.** The allowance grows by 0.3% of the age: twice the drift for each of three clocks.

**Only read.** The fixed second must also cover the delay of the ack that the source dates by. We did not try acks that are later than that.

**Test.** `Points.NoneIsDatedEarlyAfterALongOutage`, which fails without the allowance.

**Cost.** A point that is two hours old when it arrives is dated about 15 s late.
