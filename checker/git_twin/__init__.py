"""Compares git in a workspace with plain git in a twin directory. See docs/testing.md."""
