# Explaining, keeping, erasing and finding prompts

## The problem

A trial as a user could not learn why a request missed, keep a system prompt, erase a user, or have a router ask where a prompt was. With a wrong token `in_use` stayed 1. `locate` found nothing that vLLM had stored, since it needs the workers' layouts and vLLM's hashes.

## Reasons

The pool's `Miss` says why a key is gone, so the match's own last lookup gives the reason, for no further round trip. A failed load's reason comes from its last error, and travels to the scheduler with the workers' reports. Counting it in the workers would count it once for each rank.

Only a holder knows an object's tier. Asking before the load would add a round trip to every hit, and asking on a match's thread would let one slow holder hold up other matches. So two threads ask beside the load, about its four largest objects, and the line is logged when both have ended.

The line paid for itself in the first run of the routing benchmark, whose p90 was 3 s. It showed `reason=new` for chats that had just been served. The benchmark's engines had so few pages that they dropped a second save.

"Every holder is down" is told from "no meta server answers" by the words of the error, since both are `Unavailable`. A test with real kills guards that.

## Salts in keys

A salt's digest is the key's first directory. I first had `kv/salt/DIGEST/`, but the pool remembers an unlimited number of erasures for an absent node only by first directory. A `tenant` in `rangewell.kv` is the same thing as a salt, so there is one rule.

SGLang gives a back end only page hashes. `sglang/salts.py` carries the salt from the tree's node to the call. For a request with media the node has only a digest of the salt and the media, so that state can't be erased by the user's salt.

`retain` pins by matching again after the save, which costs only such requests a lookup, and covers the objects that others saved. A bad wish can be answered with 400 only in the front end, so the plug-in wraps vLLM's check of sampling parameters.

## How the service names a prompt

| Option | Verdict |
| --- | --- |
| The connector names plain text by its tokens, and not by vLLM's hashes | Every key would change. And it needs a list of all that makes a request not plain, in which a gap gives wrong tokens |
| The service imports vLLM | Gigabytes beside a router, and one release at a time |
| **The service has vLLM's few lines of hashing, and an engine registers them only if they equal its own on a test prompt** | Chosen. A release that hashes anew is not registered, and says so |

The releases already differ: 0.32 hashes a bare salt, and 0.36 a tagged one. For 1,000 random chats on 0.36, and 100 on 0.32 with `sha256_cbor`, the answer equalled the engine's `cached_tokens` every time.

## Where registrations lie

I first meant to list `kv/models/`. But a listing passes over every key of the pool, so the registrations lie in 256 fixed slots, which one call looks up. An engine costs two lookups in 5 s.

They expire, so that an old release's state is not reported after its engines have gone. An object's life can't be extended, so there are two copies with random lives. The service remembers for 30 s, which covers an eviction.
A pin would do that too, but would spend the user's budget.

## The service

aiohttp was chosen over FastAPI and uvicorn as one dependency, with a limit on bodies built in, and a client for the example's proxy. The service holds no token. It connects with each caller's, so the pool's own rules and revocations apply, and there is no second copy of them.

I first gave the question about tiers 0.25 s, to spare a router the wait for a silent holder. But an owner waits 0.4 s for one, so the whole key timed out, and its sound holder was left out too. An independent tester, also a model, found that.

## What routing gains

`bench/engines/routing.py`, with its defaults: four hosts as network namespaces with links of 1 Gbit/s, each with a node and vLLM 0.32 on one core, running SmolLM2-135M in float32. 16 chats of 1,024 tokens take three more turns, two requests at a time.
An engine's own cache holds about three chats. Three rounds in turns, on six cores of a shared machine whose load average was 88, and not on the quiet one.

| Routed | Median first token, ms | p90, ms | Requests/s | MB over links, a request |
| --- | --- | --- | --- | --- |
| By load | 272, 266, 245 | 783, 874, 787 | 3.6, 3.4, 3.9 | 26, 33, 23 |
| By the pool, through the example | 218, 216, 222 | 404, 463, 345 | 5.7, 5.4, 5.5 | 1.6, 1.9, 1.5 |
| By the chat's id | 216, 198, 215 | 380, 233, 299 | 5.5, 6.4, 5.6 | 2.3, 1.6, 1.6 |

Routing by the pool halves the p90 and moves a fifteenth of the bytes. **It is no better than sending a chat to the same engine by its id,** and its p90 was worse in every round. It is for routers that have no such id.
The bytes include each save's second replica. On fast links the gain will be smaller, and that was not measured.
