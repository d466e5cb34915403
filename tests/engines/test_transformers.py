"""The transformers example, in processes of its own."""

import json
import logging
import runpy
import subprocess
import sys

import transformers

from engines.support import damage, random_tokens
from local_pool import ROOT
from rangewell import kv
from rangewell.kv.weights import Weights

EXAMPLE = ROOT / "examples/transformers_prefix.py"


def run_example(llama, tokens, *options) -> dict:
    command = [sys.executable, EXAMPLE, llama, *options]
    return json.loads(
        subprocess.run(
            command, input=json.dumps(tokens), text=True, stdout=subprocess.PIPE, check=True
        ).stdout
    )


def test_a_second_process_loads_the_shared_prefix_and_damaged_state_would_show(
    llama, shared_pool, pool, namespace
):
    options = ["--pool", shared_pool.address, "--namespace", namespace]
    shared = random_tokens("shared", 200)
    first, second = shared + random_tokens("first", 50), shared + random_tokens("second", 70)
    expected = run_example(llama, second)["tokens"]

    filled = run_example(llama, first, *options)
    assert (filled["loaded"], filled["saved"]) == (0, 272)  # The whole blocks of 250 + 23 tokens.

    hit = run_example(llama, second, *options)
    assert hit == {"tokens": expected, "loaded": 192, "saved": 288 - 192}

    model = transformers.AutoModelForCausalLM.from_pretrained(llama)
    name = Weights(logging.getLogger()).name(str(llama), model_id="")
    layout = runpy.run_path(str(EXAMPLE))["layout_of"](model, name)
    damage(pool, layout.key(kv.Prompt.from_tokens(shared, layout.block_tokens).ids[0]))
    control = run_example(llama, second, *options)
    assert control["loaded"] == 256
    assert control["tokens"] != expected
