"""Upgrades what the real program of an earlier release has written, and compares it afterwards."""
