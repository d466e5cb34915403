# A guard never started its member if etcd served HTTP at a port of its own

**How it showed.** It was found by reading. With three members of etcd 3.5.16 that have `--listen-client-http-urls`, as etcd advises, they had not all started after 60 s.

**The cause.** A guard reads at the others through etcd's JSON gateway, at the URLs that they advertise. With that flag those serve only gRPC, and the HTTP port is not advertised.
The watch for stalled snapshots also asked the wrong port for `/metrics`.

**The fix.** A guard also tries its own member's HTTP port on the others' hosts. Where the ports differ, `--http-urls` lists them, and the log of a guard that waits names that option.
An answer still counts only if it carries the right member's id, so a wrong guess can let nobody go. The watch now asks the HTTP port first. That part has no test.

We weighed reading through gRPC, which needs no guess. That takes an HTTP/2 library for one call, and the operator must name the HTTP addresses for the meta servers anyway.

**The test.** `test_every_member_starts_if_they_serve_http_apart_from_grpc` failed before, and passes, with etcd 3.5.16 and 3.4.23. The older one lacks the flag, so there the members advertise a port that does not answer.
