# The transformers example ignored the model's configuration

**How it showed.** A review of `d553a18` stretched a model's rotary scaling in `config.json`. The example loaded the old model's state,
and gave wrong tokens.

**Cause.** It named a model by its weights alone.

**Fix.** It names the configuration and transformers' release too, as the connectors do. It refuses the pool for rotary scaling that depends
on a prompt's length, where one prefix has no one state.

**Test.** Two in `tests/engines/test_transformers.py`.

**Cost.** Such models can't use the example with a pool.
