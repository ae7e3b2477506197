# A node that is cut off before it hears of an earlier fault

**Showed.** Node Y is cut off, and a second later node X, which does not watch Y. X has its error 2 s after its own cut at most, but 2.7 s after Y's.

**No fix is possible** while a sudden queue of 1.2 s must be harmless, which ranks above the deadline. Take two runs.

- In the first, Y is cut off at 0 s and X at 1 s. X owes an error by 2 s.
- In the second, a queue of 1.2 s appears on Y's way out at 0 s, and one on X's way in at 1 s. No error is allowed.

Until 1 s nobody hears Y in either run, so whatever the others tell X is the same in both, even if they pass on every suspicion at once. From then until 2.2 s, X hears nothing in either.
So it cannot tell them apart at 2 s.

**Test.** `faults.nor_does_one_that_cuts_a_survivor_off_before_the_alarm`, expected to fail.
