# An hour against the gate
