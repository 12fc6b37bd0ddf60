"""Compares builds after `merge --preset code` with builds after `git merge`."""
