# A healthy job of 8,192 ranks failed, and its errors were late

**Found by** an independent tester (a model) of the system's limits, on 256 machines of one core.

**Showed.** With no fault, the step failed three times, and once lost 559 healthy ranks. After a pause, a tenth of the ranks had their error late.

**Causes.** Data is held up all the time between such machines. Each rank with a stall then dialled all 27 seats, which stalled in turn. A peer to which data had stalled was allowed only 0.65 s of silence. And after an alarm, all nodes appealed to the seats.

**Fix.** [What a node does about a delay is bounded](../bounded-answers-to-delay.md), and a peer has its whole silence. That page has the runs, and what is left.

**Tests.** `faults.only_first_ranks_try_the_committee_when_data_stalls` and `faults.nobody_dials_because_a_peer_is_slow_to_answer_its_first_dial` count connections. `Supervisor.APeerHasItsWholeSilenceThoughDataToItWasHeldUpBefore` has the silence.
`Supervisor.ASecondFaultDoesNotPutOffTheErrorForAStall` had taken every stall for a cut of TCP. It now gets the transport's report too, and `faults.a_whole_cut_does_not_put_off_the_error_for_a_cut_of_tcp` holds real processes to the same 2 s.

A second reader (a model) saw that the first of those no longer tests the stall's rule, and found a regression behind it. Where handshakes began but no data passed, a later cut put the error off to 2.75 s, since the pings had not yet proved anything.
Now a peer whose pings had put TCP in doubt keeps only 0.65 s of silence. `faults.a_cut_does_not_put_off_the_error_for_data_that_was_stuck` has that.

**Cost.** If a whole cut follows a cut of TCP within about 0.25 s, the error counts from the second.
