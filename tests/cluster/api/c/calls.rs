//! Reads every second byte of the key "k" through rangewell.h, and stores those as "from rust".
use std::ffi::{c_void, CStr, CString};
use std::os::raw::{c_char, c_int};
use std::ptr::{null, null_mut};

#[repr(C)]
struct Range {
    offset: u64,
    length: u64,
    stride: u64,
    count: u64,
}

#[link(name = "rangewell")]
extern "C" {
    fn rangewell_error() -> *const c_char;
    fn rangewell_connect(
        address: *const c_char,
        name_space: *const c_char,
        token: *const c_char,
        tls_ca_file: *const c_char,
        timeout_ms: u32,
        pool: *mut *mut c_void,
    ) -> c_int;
    fn rangewell_put(
        pool: *mut c_void,
        key: *const u8,
        key_size: usize,
        data: *const u8,
        size: usize,
        replicas: u32,
        ttl_ms: u64,
        timeout_ms: u32,
        stored: *mut bool,
    ) -> c_int;
    fn rangewell_read(
        pool: *mut c_void,
        key: *const u8,
        key_size: usize,
        version: *const c_void,
        ranges: *const Range,
        range_count: usize,
        into: *mut u8,
        into_size: usize,
        timeout_ms: u32,
    ) -> c_int;
    fn rangewell_stat(
        pool: *mut c_void,
        key: *const u8,
        key_size: usize,
        timeout_ms: u32,
        size: *mut u64,
        version: *mut c_void,
    ) -> c_int;
    fn rangewell_remove(
        pool: *mut c_void,
        key: *const u8,
        key_size: usize,
        timeout_ms: u32,
        removed: *mut bool,
    ) -> c_int;
    fn rangewell_close(pool: *mut c_void);
}

const WAIT: u32 = 60_000;

fn check(code: c_int) {
    assert_eq!(code, 0, "{:?}", unsafe {
        CStr::from_ptr(rangewell_error())
    });
}

fn main() {
    let arguments: Vec<CString> = std::env::args()
        .map(|text| CString::new(text).unwrap())
        .collect();
    let (mut pool, mut size, mut stored, mut removed) = (null_mut(), 0, false, false);
    let (from, to) = (b"k", b"from rust");
    unsafe {
        check(rangewell_connect(
            arguments[1].as_ptr(),
            arguments[2].as_ptr(),
            null(),
            null(),
            WAIT,
            &mut pool,
        ));
        check(rangewell_stat(
            pool,
            from.as_ptr(),
            from.len(),
            WAIT,
            &mut size,
            null_mut(),
        ));
        let range = Range {
            offset: 0,
            length: 1,
            stride: 2,
            count: size / 2,
        };
        let mut bytes = vec![0; range.count as usize];
        check(rangewell_read(
            pool,
            from.as_ptr(),
            from.len(),
            null(),
            &range,
            1,
            bytes.as_mut_ptr(),
            bytes.len(),
            WAIT,
        ));
        check(rangewell_put(
            pool,
            to.as_ptr(),
            to.len(),
            bytes.as_ptr(),
            bytes.len(),
            0,
            0,
            WAIT,
            &mut stored,
        ));
        check(rangewell_remove(
            pool,
            from.as_ptr(),
            from.len(),
            WAIT,
            &mut removed,
        ));
        rangewell_close(pool);
    }
    assert!(stored && removed);
}
