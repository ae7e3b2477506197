# A C++ exception waited for ever for an open request

**Showed.** A rank threw with a request open, while the others waited for it on another communicator. The job hung, and the exception was never seen.

**Cause.** A communicator aborts when an exception passes, but its requests are destroyed first, and they waited.

**Fix.** A request that an exception drops waits for 0.25 s, and then aborts its communicator. The short wait is for programs that catch the exception and go
on, which worked before. A second reading found that these waits added up, to 4 s over 16 communicators. A thread that has just given up on one request now
does not wait for the next.

**Test.** `runtime.cpp_api`: `AnExceptionDoesNotWaitForRanksThatWaitForItElsewhere`. `AnExceptionSparesTheCommunicatorOfARequestThatEnds` is its counterpart.
`AnExceptionsWaitsDoNotAddUpOverCommunicators` times the unwinding.

**Cost.** Such a program now loses the communicator if the request needs longer than that. It can avoid this by declaring the request outside its `try`.
