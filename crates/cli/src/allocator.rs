//! The settings of the global allocator.

/// `mi_option_purge_delay` of `mimalloc.h`, which the bindings do not name.
const PURGE_DELAY_OPTION: libmimalloc_sys::mi_option_t = 15;

/// Keeps freed memory in the process. In a virtual machine, the first access to a returned huge page stalls a
/// thread for milliseconds. `MIMALLOC_PURGE_DELAY` overrides this.
pub fn retain_freed_memory() {
    // SAFETY: The call only stores an integer, and `main` makes it before any other thread exists.
    #[expect(unsafe_code)]
    unsafe {
        libmimalloc_sys::mi_option_set_default(PURGE_DELAY_OPTION, -1)
    }
}
