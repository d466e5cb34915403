"""Sends wishes down each of vLLM's routes, and looks at what the pool has. With --control there are none.

Harm: a request gets 200 and its wish is not obeyed, its state is not under its salt, or it is not saved.
"""

from lab import *

from engines.harness.support import write_tokenizer
import tokenizers


def words():
    return " ".join(f"w{each}" for each in tokens(300))


def chat():
    return [{"role": "user", "content": words()}]


ROUTES = {
    "completion": ("/v1/completions", lambda: {"prompt": tokens(300), "max_tokens": 2}),
    "several": ("/v1/completions", lambda: {"prompt": [tokens(300), tokens(300)], "max_tokens": 2, "n": 2}),
    "beam": ("/v1/completions", lambda: {"prompt": tokens(300), "max_tokens": 2, "use_beam_search": True}),
    "beam-stream": (
        "/v1/chat/completions",
        lambda: {"messages": chat(), "max_tokens": 2, "use_beam_search": True, "stream": True},
    ),
    "chat-stream": ("/v1/chat/completions", lambda: {"messages": chat(), "max_tokens": 2, "stream": True}),
    "batch": ("/v1/chat/completions/batch", lambda: {"messages": [chat(), chat()], "max_tokens": 2}),
    "responses": ("/v1/responses", lambda: {"input": words(), "max_output_tokens": 2}),
    "responses-stream": ("/v1/responses", lambda: {"input": words(), "max_output_tokens": 2, "stream": True}),
    "background": ("/v1/responses", lambda: {"input": words(), "max_output_tokens": 2, "background": True}),
    "messages": ("/v1/messages", lambda: {"messages": chat(), "max_tokens": 2}),
    "messages-stream": ("/v1/messages", lambda: {"messages": chat(), "max_tokens": 2, "stream": True}),
    "cohere": ("/cohere/v2/chat", lambda: {"messages": chat(), "max_tokens": 2}),
    "invocations": ("/invocations", lambda: {"prompt": tokens(300), "max_tokens": 2}),
    "generate": ("/inference/v1/generate", lambda: {"token_ids": tokens(300), "sampling_params": {"max_tokens": 2}}),
    "scoring": ("/generative_scoring", lambda: {"query": tokens(300), "items": [[5], [6]], "label_token_ids": [7, 8]}),
    "rendered": ("/v1/completions/render", lambda: {"prompt": tokens(300), "max_tokens": 2}),
    "rendered-chat": ("/v1/chat/completions/render", lambda: {"messages": chat(), "max_tokens": 2}),
    "rendered-messages": ("/v1/messages/render", lambda: {"messages": chat(), "max_tokens": 2}),
    "rendered-responses": ("/v1/responses/render", lambda: {"input": words(), "max_output_tokens": 2}),
}
WISHES = {
    "none": None,
    "zero": {"max_offload_tokens": 0},
    "ttl": {"rangewell": {"ttl": 900}},
    "bad": {"rangewell": {"ttl": "soon"}},
}


def case(lab):
    lab.start_pool()
    file = str(write_tokenizer(lab.folder) / "tokenizer.json")
    tokenizer = tokenizers.Tokenizer.from_file(file)
    tokenizer.pre_tokenizer = tokenizers.pre_tokenizers.Whitespace()
    tokenizer.save(file)
    template = "--chat-template={% for m in messages %}{{ m.content }} {% endfor %}"
    options = "--no-skip-tokenizer-init", f"--tokenizer={lab.folder}", template, "--enable-scale-out"
    variables = {"VLLM_ENABLE_RESPONSES_API_STORE": "1", "VLLM_ENABLE_COHERE_API": "1"}
    (engine,) = lab.start(lab.vllm("llama", *options, variables=variables))
    ask(engine, tokens(300)), time.sleep(1)
    harms = []
    for route, (path, body) in ROUTES.items():
        seen = {}
        for name, wish in list(WISHES.items())[: 1 if CONTROL else None]:
            before, salt = set(lab.pool.keys()), f"{route}-{name}"
            fields = {"model": "chat", "cache_salt": salt} | ({"kv_transfer_params": wish} if wish else {})
            response = engine._http.post(path, json=body() | fields)
            if path.endswith("/render") and response.is_success:
                rendered = response.json()
                rendered = rendered[0] if isinstance(rendered, list) else rendered
                response = engine._http.post("/inference/v1/generate", json=rendered)
            time.sleep(0.5)
            new = [key for key in set(lab.pool.keys()) - before if not key.startswith("kv/models")]
            ttls = [lab.pool.explain(key).ttl for key in new]
            unsalted = sum(not key.startswith(kv.key_prefix(salt)) for key in new)
            seen[name] = response.status_code, len(new), unsalted
            wrong = {"none": not new or any(ttls), "zero": new, "ttl": not new or not all(ttls), "bad": True}[name]
            if unsalted or (response.is_success and wrong):
                harms.append(salt)
        print(route, "(status, objects, outside the salt):", seen, flush=True)
    return harms, harms


run(case)
