# A `recv` returned the message of an earlier `irecv`

**Found by** a review (by a model) of every known wrong answer.

**Showed.** After an `irecv` into the same tensor, `recv` left the earlier message there. MPI forbids that overlap, but Gloo is right.

**Cause.** A wait unpacked its own message, and then [its partner's other ones](torch-irecv-filled-late.md).

**Fix.** A wait first lets its message arrive. Then it goes once through the receives that have begun, oldest first, with its own in its place. It unpacks its partner's, and any earlier one into its tensor, whoever has sent that.

| Option | Outcome |
|---|---|
| Each unpacking first unpacks its sender's earlier receives | A prototype passed. But one wait would then take time in the square of the open receives, and another sender's message could still undo it. |
| Unpack all earlier receives, of any sender | Not built. A wait would last for a long message of a rank that has nothing to do with it. |

**Left.** If the earlier receive's message comes later, it lands last, as with Gloo.

**Test.** `Messages` in `torch.Memory`.

**Cost.** A comparison of extents for each earlier receive of another sender. Not timed.
