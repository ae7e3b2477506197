# Libraries were loaded from the current folder

**Showed.** A `libhwy.so.1` left where a job started was run by the built launcher, by programs linked to the built library, and by the Python package.
The built shims had an empty entry too, and `pip install .` copied the library as it was built.

**Cause.** To rewrite a RUNPATH on installing, CMake pads the built one with colons. The loader takes an empty entry for the current folder.

**Fix.** Whatever is installed is built with its final RUNPATH, which starts from `$ORIGIN`. The library's own calls of `dlopen` use bare names, Python
loads it by its full path, and no script adds an empty entry to a library path. One command in the documents preloaded by a relative path, and no longer does.

**Test.** `packaging.Installed` reads every program and library in the build's `bin`, `lib` and `python` and in the prefix. `packaging.Pip` reads what pip installs.

**Cost.** The built launcher and shims find the library beside them, as the installed ones do, so they cannot be copied out of the build folder alone.
