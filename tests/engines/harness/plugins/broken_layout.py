"""A plug-in for either engine, under which Rangewell neither saves nor loads the last layer's state."""


def patch() -> None:
    import torch

    from rangewell.kv.paged import PagedMemory

    make = PagedMemory.__init__

    def make_without_the_last(memory: PagedMemory, layers: list[torch.Tensor]) -> None:
        make(memory, [*layers[:-1], torch.zeros_like(layers[-1])])

    PagedMemory.__init__ = make_without_the_last
