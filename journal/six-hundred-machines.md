# Six hundred machines

## The question

Written before any machine was borrowed.

**Does the p99 hold at 600 hosts, given that a host's rate fell by a third from 12 machines to 192?** Thirty-two cores cannot carry 600 capped links,
and the model in virtual time has free processors and no kernel. No smaller pool answers it, since the doubt is about size itself.
The same machines then repeat the [fault test that failed on 192](separate-machines.md#faults-the-checker-failed-on-one-late-put), and lose etcd and a rack.

These rules for the list of faults were also fixed beforehand:

- A host is cut off from the first echo of the long series that a server did not answer. It is healed when the last of its links to the servers answers again.
- A machine that loses power is killed at the last line that it logged.
