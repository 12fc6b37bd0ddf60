"""Compares real tools on a session's overlay with the same tools under runc on overlayfs."""
