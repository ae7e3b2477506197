# A TERM that was held up by an outage gave no grace

**Found by** an independent tester (a model) of the operator's tools.

**Showed.** The `--hosts` command got TERM while its link was down. That came back just as it gave the hosts up, and their ranks were killed before they could save.

**Cause.** TCP delivered the signal and the Goodbye together, and a Goodbye killed at once.

**Fix.** The Goodbye to a host that is given up leaves ranks their grace, if they have been told to end. That of a killed command does not.

**Test.** `still_gives_the_grace` in `launch.Outages`.

**Cost.** Such ranks may outlive the command by `--grace`.
