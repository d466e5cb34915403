# The documents contradict each other

**This bug is open.**

**Who found it.** A tester who listed the documents' promises, a model.

**How it showed.** Of 17 cases at `217af9ec`, these have not been settled:

| One page says | Another says |
| --- | --- |
| No call outlasts its deadline | It may by 50 ms, and waits for copies however late |
| Faults never give a wrong answer, a restore is safe, and recovery needs no operator | The known issues, and `forget` |
| A cancellation waits for the call | A `clear` goes on without its caller |
| A client that is given two pools stays with its own | It fails once it has heard both |
| A lease is 10 s, and a dead holder's objects miss after 10 s | 11 s, and 3 + 10 s |
| A meta server needs 10 KB for an object | 1 KB, for small ones |
| A handover does not wait for inventories | It waits 2 s for them |
| No ordinary put waits for etcd | A slow ledger slows puts |
| The status page shows nothing of any one object | Without a secret it shows the hot ones, less their keys |
| One replica of a save stays on its writer's host | Not if that node would fill sooner |
| *Busy* comes at once | A put first tries for 50 ms |

**The cause.** Each fact is stated in several places, and only some were kept current.

**The fix to try.** State each once, and link to it. Where the product falls short of the stronger statement, mend the product.

**The test.** No test yet.
