"""Pictures in real vLLM. Their state is shared by what they show, whatever a client calls them."""

import base64
import io
from collections.abc import Iterator

import numpy as np
import PIL.Image
import pytest

from engines.harness.support import in_one_process, random_tokens
from engines.harness.vllm_server import CPU_RELEASE, NEWEST_RELEASE, Completion, VllmServer
from engines.harness.vllm_site import Site, start_site

pytestmark = pytest.mark.timeout(900)  # The first test waits for the engines to start.


@pytest.fixture(
    scope="module", params=[in_one_process(CPU_RELEASE, "llava"), in_one_process(NEWEST_RELEASE, "llava")]
)
def site(request, model, tmp_path_factory) -> Iterator[Site]:
    release, name = request.param
    words = ["--no-skip-tokenizer-init"]
    # With both of these caches off, vLLM merely numbers the pictures that have no uuid.
    numbering = [*words, "--mm-processor-cache-gb=0", "--no-enable-prefix-caching"]
    with start_site(release, model(name), tmp_path_factory.mktemp(name), words, numbering) as site:
        site.heal()
        yield site


def ask(server: VllmServer, text: str, picture: int, uuid: str | None = None, **fields: object) -> Completion:
    """The picture lies in the second of the prompt's two blocks."""
    pixels = np.random.default_rng(picture).integers(0, 256, (112, 112, 3), np.uint8)
    PIL.Image.fromarray(pixels).save(png := io.BytesIO(), "PNG")
    url = f"data:image/png;base64,{base64.b64encode(png.getvalue()).decode()}"
    words = {"type": "text", "text": " ".join(f"w{token % 1023}" for token in random_tokens(text, 130))}
    content = [words, {"type": "image_url", "image_url": {"url": url}, "uuid": uuid}, words]
    return server.send("/v1/chat/completions", messages=[{"role": "user", "content": content}], **fields)


def test_a_uuid_that_is_used_again_on_another_engine_gets_nothing_of_the_first_picture(site):
    text = "reused"
    alice = ask(site.first, text, 1, "image-1")
    assert alice.saved() == [256]
    bob = ask(site.second, text, 2, "image-1")
    assert bob.tokens == ask(site.second, text, 2, cache_salt="apart").tokens != alice.tokens
    assert bob.loaded() == [128]


@pytest.mark.parametrize("uuid", [None, "another"])
def test_the_same_picture_hits_under_any_name(site, uuid):
    text = f"same {uuid}"
    computed = ask(site.first, text, 3, "image-3")
    assert computed.saved() == [256]
    hit = ask(site.second, text, 3, uuid)
    assert (hit.tokens, hit.loaded()) == (computed.tokens, [256])
