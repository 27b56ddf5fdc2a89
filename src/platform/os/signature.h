// A signature that carries its signer's certificates, so that anyone who has ca.crt can check it:
// two bytes of length, the signature, and then the certificates in DER, the signer's first.
#pragma once

#include <openssl/types.h>

#include "base/units.h"
#include "pki/subject.h"

namespace tidemark::os {

// With the key that `context` presents.
Result<Bytes> sign(SSL_CTX& context, ByteView statement);
Result<Bytes> secret_for(SSL_CTX& context, ByteView purpose);

// Fails unless the authority that `context` trusts stands behind the signer. What was signed stays
// signed, so a certificate that has since expired counts.
Result<pki::Subject> signer_of(SSL_CTX& context, ByteView statement, ByteView signature);

}  // namespace tidemark::os
