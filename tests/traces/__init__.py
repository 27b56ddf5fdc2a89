"""Records what real storage engines write while they do mail work."""
