"""Drives a forklog cluster under faults, and checks the record against its promises."""
