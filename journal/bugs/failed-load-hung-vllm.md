# One failed load hung vLLM for good

**How it showed.** A review of `d553a18` sent 12 long prompts to a model with sliding windows, and removed one object between match and
load. No request was ever answered again, while `/health` said 200.

**Cause.** A load takes pages for only the last window, and vLLM admits loads on those terms. The request whose load failed needed far
more pages to compute. It waited at the head of the queue, and the loaded requests behind it held the rest.

**Fix.** `vllm/admission.py` admits a load only if every request that holds pages for one could be computed at once. A load that must wait
holds back the later ones, so none starves. Models with full attention alone are left to vLLM, whose count is right for them.

**Test.** `test_a_failed_load_is_computed_though_other_loads_would_fill_the_cache`. The review's script went from 12 stuck requests to 0.

**Cost.** With windows or recurrent layers, fewer loads run side by side in a small cache. Not measured.
