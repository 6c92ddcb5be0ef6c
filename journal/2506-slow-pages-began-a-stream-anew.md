# Slow pages began a stream anew without end

**Found by** a review (K45). If pages took over 10 s beside quick probes, each probe was taken for the end of a lag. The rule for silence did the same beyond its greatest patience of 32 s.

**Fix.** A stream that has just begun anew for that reason waits out pages of up to twice the time that it saw then. The patience for silence doubles up to 34 minutes.

**Cost.** A second lag that ends soon after a first is cut short only by the rule for silence.

**Test.** `FollowingTest.aStreamWhosePagesAlwaysTakeLongSettles`, at 15 s, one minute and ten.
