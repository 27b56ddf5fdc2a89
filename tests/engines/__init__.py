"""Other people's storage engines, on ext4 on a site's exports."""

from .dovecot import Dovecot
from .machine import Machine
from .postgresql import PostgreSQL

__all__ = ["Dovecot", "Machine", "PostgreSQL"]
