# 1822. A slow stream is waited out

Starved clusters began their streams between sites anew again and again, 488 times in one run of three minutes. A follower whose last page had taken over 2 s sent a probe, and took a quick answer for the end of a lag.
Under overload pages are slow and probes are not. Each new stream had its pages read again, and slow pages also earned more credit.

A quick probe now only lowers the credit, unless pages take over 10 s. A stream that really stands still is begun anew by the older rule for silence, whose patience doubles when it proves wrong.
So the end of a lag of under 10 s is waited out, and a longer one is cut short as before.

`FollowingTest.aStreamThatIsOnlySlowIsNotBegunAnewAgainAndAgain` delays pages by 2.5 and 6 s, and fails without the change. A first model, a link that stood still for seconds at a time, showed only 2 new streams in 90 stalls.
Pages that always take over 10 s beside quick probes would still loop, once in that time.
