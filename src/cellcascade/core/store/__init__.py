"""The committed state, its consensus stores and its blobs."""
