"""The errors that are shown to users."""

import msgspec

DECODE_ERRORS = (msgspec.DecodeError, UnicodeDecodeError, RecursionError)
"""What msgspec raises for malformed bytes. It recurses into nested arrays, even in the fields that it skips."""


class InputError(ValueError):
    """A file, argument or message is invalid. The message names the cause and is shown to the user as it is."""


def get_first_error(error: Exception) -> Exception:
    """Return the first failure of nested task groups."""
    return get_first_error(error.exceptions[0]) if isinstance(error, ExceptionGroup) else error
