"""An outside check of the promises, which shares no code with the lab's load and checker.

See docs/contributing/audit.md.
"""
