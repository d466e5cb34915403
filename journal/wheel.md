# One wheel, built with nothing but Python

`pip install .` compiled the client against Debian's libraries, failed without them, and gave no server. The aim was a manylinux wheel with the
program, and the same from a git URL on a bare system.

## Where the libraries come from

| Option | Result |
| --- | --- |
| cibuildwheel in a manylinux image | Not tried. It needs Docker, and does nothing for a git URL |
| Debian 12's libraries, with auditwheel | Not tried. It has OpenSSL 3.0 and glibc 2.36, where torch's wheels ask for 2.28 |
| conda-forge, through py-rattler in a build hook | Chosen. `make wheel`, `pip install` and the image are then one path |

conda-forge has few static libraries. OpenSSL and Abseil 20220623 are static. Its static protobuf (6.33) needs a newer Abseil, which is only shared.
Shared protobuf 3.19.6, 3.20.3 and 3.21.12, and prometheus-cpp 1.3, need `GLIBCXX_3.4.29`, which would leave out RHEL 8 and Ubuntu 20.04.
So the wheel has protobuf 3.19.4, **which is older than Debian's 3.21 and parses what peers send.** Its zlib also holds SQLite at 3.46. Going to
`manylinux_2_34` would lift both.

auditwheel renames a library's file and not its symbols, so a protobuf that was loaded globally would take our calls. patchelf gives every symbol of the
four shared libraries a prefix. No clash had been seen before that: it is a precaution, and a test checks the symbol tables.

spdlog and fmt were first used as headers. `meta/membership.cc` then took 28.4 s of processor to compile, and takes 11.8 s with them compiled once.

## One wheel for every Python

nanobind has the stable ABI only from 3.12. The wheel holds that module and one each for 3.10 and 3.11, and Python picks its own. It is 18 MB.
scikit-build-core builds for one interpreter, so hatchling with a hook replaced it.

## What was run

- A cold build took about 35 core-minutes, on a machine that was overloaded.
- In a minimal Debian 12 with only Python and git, `pip install git+file://...`, `rangewell up`, a put and a read. It was lent ccache and its cache, to save time.
  **The first try failed:** the build had been using the host's `ar`.
- The binding's tests (`test_python.py`, and the Python ones of `test_exit_and_fork.py`) pass on the wheel under 3.13 and 3.15.
- Of the engines' 337 tests, 285 ran on the wheel before time ran out: 278 passed, 6 were skipped and 1 is a known issue. Nine of those first failed, since files were being
  made in a folder above the model as engines started, on which they leave the pool. They passed in a quiet folder.
- No glibc older than 2.36 has run it. For 2.28 there is only auditwheel's check.
- A free-threaded Python and ARM64 are refused with a message. Neither could be tested.
