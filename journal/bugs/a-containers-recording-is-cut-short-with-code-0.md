# A container's recording was cut short, with exit code 0

**Found by** a reviewer (a model) of the manual, which admitted it.

**Showed.** `latecomer run` exited with 0 when the disk filled under the recording of a rank in another process namespace.

**Cause.** The rank marked the launcher's file through `/proc`, where it could not reach the launcher. Nor can a rank of another user.

**Fix.** Ranks also inherit that file.

**Test.** `cli.Recordings`.

**Other launchers** hear only a rank's exit code. They have [a fix of their own](no-exit-code-under-other-launchers.md).

**Cost.** Each rank inherits one more descriptor.
