//! Keeps a host's own code in memory.
//!
//! A kernel that is short of memory evicts code long before it kills anything. A host that has to read
//! each page again answers nobody for many seconds, and so loses all of its leases.

/// Locks each page of the program and its libraries, from when it is first used. `mlockall` would take
/// the heap too, of which the allocator could then give nothing back.
pub fn keep_code_in_memory() {
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap_or_default();
    for (start, end) in maps.lines().filter_map(range_of_file) {
        // SAFETY: it changes no contents. An ordinary user's limit may refuse it, which harms nothing.
        unsafe { libc::mlock2(start as _, end - start, libc::MLOCK_ONFAULT) };
    }
}

fn range_of_file(line: &str) -> Option<(usize, usize)> {
    let (start, end) = line.split(' ').next().filter(|_| line.contains('/'))?.split_once('-')?;
    usize::from_str_radix(start, 16).ok().zip(usize::from_str_radix(end, 16).ok())
}
