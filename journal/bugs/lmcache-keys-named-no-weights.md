# LMCache's keys named no weights

**How it showed.** A review of `d553a18` noted that two checkpoints under one path share keys, and that only the documents warned of it.

**Cause.** `model_id` was optional. It was also joined to LMCache's key by a slash, which both may contain, so two names could share a key.

**Fix.** The plug-in refuses to start without `model_id`, and escapes it.

**Test.** Two in `tests/engines/test_lmcache.py`.

**Cost.** Existing configurations must add the name. The plug-in never sees an engine, so it can't check that the name is true, or notice
weights that change in a running engine.
