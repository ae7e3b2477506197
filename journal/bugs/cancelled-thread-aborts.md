# `pthread_cancel` of a waiting thread aborted the rank, and fibres lost the idle hook

**Found by** independent testers (models), of the promises and of the interfaces.

**The cancellation** acted at a system call within the wait, and unwound into a function that lets no exception out. Every call now puts it off until it returns.
To act on it would leave a request in the queue whose buffers are gone. That costs two atomic operations a call.

**The hook.** Since the fix for a hook that tests a request, it was not called while it was running in that thread. A hook that yields to another fibre is running for as long as its fibre is parked, so the
others never yielded, and the job hung. That rule now holds only on the thread's own stack. On a fibre every wait without a limit calls the hook. So does a test or a wait with a limit, unless another such call on its communicator is in it.

**A hook that ended the awaited request** freed it under the outer wait, which then hung. A request now lasts until the last call that was given it has returned.

**Tests.** `Callers.MayEndTheAwaitedRequestInTheIdleHook`, `Callers.AreCancelledOnlyOnceTheirCallHasReturned`, `runtime.fibres`.
