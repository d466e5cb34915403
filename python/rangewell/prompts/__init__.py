"""An HTTP service that finds, pins, prefetches and erases the state of prompts. See docs/prompts.md."""
