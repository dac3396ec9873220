//! The settings of the global allocator.

use std::ffi::c_long;

use libmimalloc_sys::mi_option_t;

/// Options of `mimalloc.h` that the bindings do not name, with their values.
const OPTIONS: [(mi_option_t, c_long); 3] = [
    // `mi_option_purge_decommits`: a purge uses `MADV_FREE`, and not `MADV_DONTNEED`.
    (5, 0),
    // `mi_option_purge_delay`, in ms.
    (15, 5000),
    // `mi_option_minimal_purge_size`, in KiB. A smaller purge would split a huge page.
    (44, 2048),
];

/// Keeps freed memory mapped until the kernel needs it. In a virtual machine, the first access to a returned huge page
/// stalls a thread for milliseconds. The `MIMALLOC_PURGE_*` variables override this.
pub fn retain_freed_memory() {
    for (option, value) in OPTIONS {
        // SAFETY: The call only stores an integer, and `main` makes it before any other thread exists.
        #[expect(unsafe_code)]
        unsafe {
            libmimalloc_sys::mi_option_set_default(option, value)
        }
    }
}
