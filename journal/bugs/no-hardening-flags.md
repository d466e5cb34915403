# The build lacked the distribution's hardening flags

**How it showed.** A review of `d553a18` noticed it.

**The cause.** CMake adds none by itself.

**The fix.** Every build but the debugging ones has a stack protector, fortified library calls and read-only relocations.

**The test.** `test_the_program_is_hardened`.

**The cost.** Not measured by itself.
