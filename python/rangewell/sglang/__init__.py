"""A storage back end for SGLang's hierarchical cache. docs/engines.md has the settings."""

import sglang

from rangewell.kv.settings import refuse_unknown_release

refuse_unknown_release("SGLang", sglang.__version__, known=["1.0"])

from rangewell.sglang.storage import RangewellStorage  # noqa: E402 (Another release could fail here.)

__all__ = ["RangewellStorage"]
