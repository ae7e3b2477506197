# A C++ exception waited for ever for an open request

**Showed.** A rank threw with a request open, while the others waited for it on another communicator. The job hung, and the exception was never seen.

**Cause.** A communicator aborts when an exception passes, but its requests are destroyed first, and they waited.

**Fix.** A request that an exception drops waits for 0.25 s, and then aborts its communicator. The short wait is for programs that catch the exception and go
on, which worked before.

**Test.** `runtime.cpp_api`: `AnExceptionDoesNotWaitForRanksThatWaitForItElsewhere`. `AnExceptionSparesTheCommunicatorOfARequestThatEnds` is its counterpart.

**Cost.** Such a program now loses the communicator if the request needs longer than that. It can avoid this by declaring the request outside its `try`.
The waits add up over the communicators that have a request stuck.
