"""Turns the progress of a read from several objects into the layers that have landed. No I/O."""

from collections.abc import Callable


class LayerProgress:
    """Every object holds some blocks of each layer, so the slowest one decides."""

    def __init__(self, layer_bytes: list[int], on_layer: Callable[[int], object]) -> None:
        """`layer_bytes` has, for each object, how much of one layer is read from it."""
        self._layer_bytes = layer_bytes
        self._on_layer = on_layer
        self._landed = [0] * len(layer_bytes)
        self.announced = 0

    def landed(self, first: int, index: int, count: int) -> None:
        """The `on_progress` of a read whose objects begin with number `first`."""
        index += first
        self._landed[index] = count // self._layer_bytes[index]
        self.announce(min(self._landed))

    def announce(self, layers: int) -> None:
        while self.announced < layers:
            self.announced += 1
            self._on_layer(self.announced - 1)
