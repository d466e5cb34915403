# The documents contradict each other

**Who found it.** A tester who listed the documents' promises, a model.

**The cause.** Each fact is stated in several places, and only some were kept current.

## Slips, which are corrected

| One page said | Another | Now |
| --- | --- | --- |
| A lease is 11 s | 10 s | A wait of 11 s is a lease and its margin |
| A meta server needs 10 KB for an object | 1 KB, for small ones | Both are given together |
| No ordinary put waits for etcd | A slow ledger slows puts | It says which puts wait |
| One replica of a save stays on its writer's host | Not if that node would fill sooner | The first links to the second |

## Pairs that agree

- *Busy* comes at once, and a put first tries other nodes for 50 ms: promise 9 has both.
- A dead holder is silent for 10 s, counted from when it is down, which takes 3 s. Promise 6 only forbids an earlier miss.
- A cancellation waits for the call to end, and a `clear` [now ends with it](abandoned-clear-removes-later-puts.md).

## The last four

| One page says | Another says |
| --- | --- |
| No call outlasts its deadline | It may by 50 ms, and waits for copies however late |
| Faults never give a wrong answer, a restore is safe, and recovery needs no operator | The known issues, and `forget` |
| The status page shows nothing of any one object | Without a secret it [shows the hot ones](status-page-shows-hot-objects.md), less their keys |
| A client that is given two pools stays with its own | It fails if a server that it was given, and had never heard, turns out to be another pool's |

In the first three the product falls short of the stronger statement, and the known issues have the tests. In the last the stronger one would bring back a wrong answer: the pool that answered first may be the wrong one.

**They now agree.** No promise was reworded.

| Subject | Now |
| --- | --- |
| Deadlines | The README's summary of the promises is gone. Promise 8 has the 50 ms, and the known issues have the calls that break it |
| Faults and recovery | The first lines of the guarantees name the assumptions and the known issues. "Recovery" there already named the two cases that need an operator |
| The status page | The product was fixed, and both pages say that it shows no object without a secret |
| Two pools | `failures.md` said that such a client stays with its pool. It now says what `Router::given_two_pools` does: the client never goes over, and fails once it has heard both. This is the weaker statement, and the true one |
