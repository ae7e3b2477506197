# A bounded halo into some fields wrote stale values

**Found by** two independent testers (models) of the Python package. A third showed the aborted halo.

**Showed.** `halo_bounded` into `atoms[["x"]]` undid an earlier open broadcast in the rest of its room. Where two rooms overlapped, a block that the call had counted was lost.
And a change of the other fields aborted a halo that sent such a view behind an open request.

**Cause.** The stand-in was a copy from the start, and all of it went back. The library saw only stand-ins, so it found no overlap. A halo's inputs got no copy.

**Fix.** Only the elements that came are copied back. The package makes the library's two checks of overlap itself, wherever it passes a copy. Different fields of the same elements count as apart. A halo's inputs are copied like any other call's.

**Tests.** `Fields` in `python.Jobs`.

**Cost.** A reduction or allgather of fields whose input and output overlap, but not in place, is now refused, like that of a plain array.
