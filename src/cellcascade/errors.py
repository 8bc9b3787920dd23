"""The errors that are shown to users."""


class InputError(ValueError):
    """A file, argument or message is invalid. The message names the cause and is shown to the user as it is."""


def get_first_error(error: Exception) -> Exception:
    """Return the first failure of nested task groups."""
    return get_first_error(error.exceptions[0]) if isinstance(error, ExceptionGroup) else error
