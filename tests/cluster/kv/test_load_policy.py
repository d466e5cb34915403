"""kv.LoadPolicy, on made-up timings."""

import pytest

from rangewell import kv


class Clock:
    now = 0.0

    def __call__(self) -> float:
        return self.now


def taught(clock: Clock, lengths: list[int]) -> kv.LoadPolicy:
    """A load takes 10 ms and 0.01 ms a token, and computing 0.11 ms a token: they break even at 100."""
    policy = kv.LoadPolicy(1000, clock=clock)
    policy.record_compute(1000, 0.11)
    for tokens in lengths:
        policy.record_load(tokens, 0.01 + tokens * 1e-5)
    return policy


def test_everything_is_loaded_until_both_costs_are_known():
    policy = kv.LoadPolicy(1000)
    for _ in range(10):
        policy.record_load(16, 9.0)
    assert policy.worth_loading(16)
    assert taught(Clock(), [16]).worth_loading(16)


def test_a_prefix_that_is_quicker_to_compute_is_not_loaded():
    policy = taught(Clock(), [16, 64, 2000, 8000])
    assert not policy.worth_loading(96)
    assert policy.worth_loading(112)


def test_short_loads_alone_do_not_rule_out_long_ones():
    policy = taught(Clock(), [16] * 10)
    assert not policy.worth_loading(16)
    assert policy.worth_loading(1000)


def test_one_stall_does_not_count_and_a_slow_spell_is_forgotten():
    policy = taught(clock := Clock(), [200, 200, 200, 4000, 4000, 4000])
    policy.record_load(4000, 5.0)
    assert policy.worth_loading(4000)
    for tokens in [200, 4000] * 16:
        policy.record_load(tokens, tokens * 1e-3)
    assert not policy.worth_loading(100_000)
    clock.now += 60
    assert policy.worth_loading(4000)


def test_a_timeout_grows_with_the_load():
    policy = kv.LoadPolicy(1000, base_timeout=2, min_rate=1e6)
    assert policy.timeout(0) == 2
    assert policy.timeout(8000) == pytest.approx(10)
    policy.record_compute(1000, 0.5)
    assert policy.timeout(8000) == pytest.approx(6)


def test_prefills_of_a_few_tokens_do_not_lengthen_the_timeout_of_a_long_load():
    policy = kv.LoadPolicy(1000, base_timeout=2, min_rate=1e6)
    for _ in range(100):
        policy.record_compute(2, 0.05)
    assert policy.timeout(2000) == pytest.approx(4)
    policy.record_compute(2000, 0.3)
    for _ in range(100):
        policy.record_compute(2, 0.05)
    assert policy.timeout(2000) == pytest.approx(2.3)
