# fmt is used header-only so that the preloadable library does not depend on it.
lc_component(base SOURCES check.cpp environment.cpp error.cpp fd.cpp limits.cpp
             out_of_memory.cpp settings.cpp thread.cpp
             LINKS fmt::fmt-header-only Threads::Threads)
