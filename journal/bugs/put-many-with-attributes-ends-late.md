# `put_many` with large attributes ends late

**Who found it.** A tester of the clients, a model.

**How it showed.** One call with 12,000 objects, each with 256 KiB of attributes, ended up to 286 ms after its deadline, and delayed other calls. With the same bytes as data it did not. A call with too many keys was refused 413 ms late.

**The cause.** By reading: attributes are copied (`python/native/module.cc`), and nothing limits their total. When the time runs out, the copies are freed on the caller's thread, with the GIL held.

**The fix.** One type owns a call's objects, in the binding, the engine and the operation. If their attributes pass 32 MiB, it has them freed on a thread of their own, from the highest address down, so that the heap shrinks in small steps.
Python takes only one key more than the limit from a mapping.

**Options not taken.** A limit on the total would refuse calls that work today. Borrowing the attributes would change the public `ObjectPut`.

**The tests.** `test_a_mapping_with_too_many_keys_is_refused_unread` and `test_the_caller_of_a_put_many_does_not_free_large_attributes`. The second compares processor times: at `217af9ec`, freeing took 24% as long as copying.

## Still open

In the closing runs, on a new virtual machine, the script showed harm in four runs of four, at `de5b5fa6` and `2d0d0eaf`, and in one of two at `1e617b82`. Calls were up to 298 ms late, also with nothing else running. Its control was at most 4 ms late.
The lead, a model, did not trace it. One guess is that the thread that frees the copies holds the lock on the address space, and so stops the caller. `test_a_put_many_with_gigabytes_of_attributes_ends_in_time` is expected to fail.

A later try, on two cores of another machine, did not show it: 14 calls, with timeouts of 0.3 to 4 s, ended 4 to 14 ms late. Nothing was changed.
