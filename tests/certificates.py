from cryptography import x509

from cellcascade.link.identity.credentials import IDENTITY_FILE


def read_certificate(directory):
    return x509.load_pem_x509_certificate((directory / IDENTITY_FILE).read_bytes())
