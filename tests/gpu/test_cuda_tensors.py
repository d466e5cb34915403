"""Ordinary CUDA tensors in reads and puts, through the pipeline that the process shares."""

import asyncio
import concurrent.futures
import importlib.util
import random

import pytest
import torch
import transformers

import rangewell
from local_pool import PATIENCE, ROOT
from rangewell import kv


def random_bytes(size: int) -> torch.Tensor:
    return torch.randint(0, 256, (size,), dtype=torch.uint8, device="cuda")


@pytest.mark.parametrize("size", [1, 4099, 30_000_001])
def test_a_tensor_is_put_and_read_at_any_alignment(pool, size):
    data, target = random_bytes(size + 3)[3:], torch.zeros(size + 8, dtype=torch.uint8, device="cuda")
    assert pool.put("k", data, PATIENCE)
    assert pool.read("k", timeout=PATIENCE) == data.cpu().numpy().tobytes()
    into = target[5:]
    assert pool.read("k", into=into, timeout=PATIENCE) is into
    assert torch.equal(into[:size], data)
    assert not target[:5].any() and not into[size:].any()


def test_lists_pieces_and_other_types(pool):
    parts = [torch.randn(300, 70, device="cuda").bfloat16() for _ in range(3)]
    pool.put("k", parts, PATIENCE)
    whole = torch.cat(parts).view(torch.uint8).flatten()
    target = torch.zeros(200_000, dtype=torch.uint8, device="cuda")
    # More pieces than one launch of the kernel takes.
    into = rangewell.Pieces(target, rangewell.strided(1, 3, 10, 20_000))
    pool.read("k", [(7, 60_000)], into=into, timeout=PATIENCE)
    expected = torch.zeros_like(target).view(-1, 10)
    expected[:, 1:4] = whole[7:60_007].view(-1, 3)
    assert torch.equal(target, expected.flatten())


def test_unfit_tensors_are_refused(pool, stored):
    tensor = random_bytes(100)
    for into in (tensor[::2], [tensor, bytearray(1)], [tensor, tensor[50:]]):
        with pytest.raises(ValueError):
            pool.read("k", [(0, 10)], into=into)


def test_calls_come_after_the_current_stream(pool, stored, device):
    tensor, late = random_bytes(len(stored)), random_bytes(len(stored))
    with device.late_write(tensor, late):
        pool.put("late", tensor, PATIENCE)
    assert pool.read("late", timeout=PATIENCE) == late.cpu().numpy().tobytes()
    with device.late_write(tensor, late):
        pool.read("k", into=tensor, timeout=PATIENCE)
    assert tensor.cpu().numpy().tobytes() == stored


def test_a_call_that_asyncio_starts_on_another_thread_comes_after_it_too(
    shared_pool, namespace, pool, device
):
    tensor, late = random_bytes(50_000), random_bytes(50_000)

    async def put() -> None:
        async with await rangewell.connect_async(shared_pool.address, namespace, timeout=PATIENCE) as client:
            with device.late_write(tensor, late):
                await client.put("k", rangewell.Pieces(tensor, ((at, 1) for at in range(50_000))), PATIENCE)

    asyncio.run(put())
    assert pool.read("k", timeout=PATIENCE) == late.cpu().numpy().tobytes()


def test_a_read_does_not_spoil_a_graph_that_is_being_captured(pool, stored):
    target, counter = random_bytes(len(stored)), torch.zeros(1, device="cuda")
    pool.read("k", into=target, timeout=PATIENCE)
    into = (
        kv.PagedMemory([target.zero_()[None]]).pages([0]).buffers(kv.Layout("", "", 1, len(stored), 1), 0, 1)
    )
    counter += 0
    graph = torch.cuda.CUDAGraph()
    with concurrent.futures.ThreadPoolExecutor() as threads, torch.cuda.graph(graph):
        counter += 1
        threads.submit(pool.read, "k", into=into, timeout=PATIENCE).result()
    graph.replay()
    assert counter.item() == 1
    assert target.cpu().numpy().tobytes() == stored


def test_a_prefix_larger_than_the_staging_memory_allocates_no_more(start_pool):
    layout = kv.Layout("model", "uint8", 80, 4096, 16)
    blocks = 256  # 1.25 GiB.
    pages = random_bytes(2 * blocks * layout.block_bytes).view(layout.layers, 2 * blocks, -1)
    memory, ids = kv.PagedMemory(list(pages)), random.Random(0).sample(range(2 * blocks), 2 * blocks)
    assert not torch.equal(pages[:, ids[:blocks]], pages[:, ids[blocks:]])
    with start_pool(nodes=1, replicas=1, memory="4GiB").connect() as pool:
        cache, prompt = kv.PrefixCache(pool, layout), kv.Prompt.from_hashes(range(blocks), 16)
        allocated = torch.cuda.memory_stats()["allocation.all.allocated"]
        cache.save(prompt, memory.pages(ids[:blocks]), timeout=PATIENCE)
        match = cache.match(prompt, timeout=PATIENCE)
        assert cache.load(match, memory.pages(ids[blocks:]), timeout=PATIENCE) == prompt.tokens
    assert torch.cuda.memory_stats()["allocation.all.allocated"] == allocated
    assert memory.counters()["pinned_bytes"] <= 1 << 30
    assert torch.equal(pages[:, ids[:blocks]], pages[:, ids[blocks:]])


def test_a_model_gives_the_same_tokens_from_a_loaded_prefix_as_from_its_own(pool):
    spec = importlib.util.spec_from_file_location("example", ROOT / "examples/transformers_prefix.py")
    spec.loader.exec_module(example := importlib.util.module_from_spec(spec))
    config = transformers.LlamaConfig(
        vocab_size=1024,
        hidden_size=256,
        intermediate_size=512,
        num_hidden_layers=4,
        num_attention_heads=4,
        num_key_value_heads=2,
        eos_token_id=None,
        initializer_range=0.1,  # Large enough that the output depends on the whole prompt.
    )
    torch.manual_seed(0)
    model = transformers.LlamaForCausalLM(config).to("cuda", torch.bfloat16).eval()
    tokens = random.Random(0).choices(range(1024), k=520)
    prefixes = kv.PrefixCache(pool, example.layout_of(model, "seeded"))

    own = transformers.DynamicCache(config=config)
    with torch.no_grad():
        model(torch.tensor([tokens[:512]], device="cuda"), past_key_values=own)
    assert example.save_state(prefixes, own, tokens) == 512
    loaded, damaged = (example.load_prefix(prefixes, model, tokens) for _ in range(2))
    assert loaded.get_seq_length() == 512
    damaged.layers[0].values[:, :, :256] = 0
    expected = example.generate(model, tokens, own, 32)
    assert example.generate(model, tokens, loaded, 32) == expected
    assert example.generate(model, tokens, damaged, 32) != expected
