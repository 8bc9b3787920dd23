"""What an operator's machine runs: deployment files, capacity planning and calls to the core."""

CREDENTIALS_DIRECTORY = "credentials"
DEFAULT_OPERATOR_ID = "operator"
