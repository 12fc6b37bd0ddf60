"""Compares git in a workspace with plain git in a twin directory. See docs/git-twin.md."""
