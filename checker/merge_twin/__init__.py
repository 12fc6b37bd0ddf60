"""Merges seeded work with real git under `--preset code`, and asks git about each result."""
