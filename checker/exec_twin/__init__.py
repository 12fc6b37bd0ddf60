"""Runs the same commands through `forklog exec` and through a runtime with Docker's defaults."""
