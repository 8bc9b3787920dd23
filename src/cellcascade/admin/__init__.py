"""What an operator's machine runs: deployment files, capacity planning and calls to the core."""

AUTHORITY_DIRECTORY = "authority"
CREDENTIALS_DIRECTORY = "credentials"
DEFAULT_OPERATOR_ID = "operator"
