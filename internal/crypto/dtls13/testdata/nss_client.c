// A DTLS 1.3 client on NSS. It talks over the connected UDP socket in descriptor 3, uses argv[1] as an
// external PSK if present, and sends its exported SRTP material. It then prints the first record it reads.
#include <nspr.h>
#include <nss.h>
#include <pk11pub.h>
#include <private/pprio.h>
#include <ssl.h>
#include <sslexp.h>
#include <sslproto.h>
#include <stdio.h>
#include <string.h>

#define CHECK(condition)                                                       \
  if (!(condition)) {                                                          \
    fprintf(stderr, "%s: %s\n", #condition, PR_ErrorToName(PR_GetError()));    \
    return 1;                                                                  \
  }

// The test's certificate is self-signed. NSS still verifies the CertificateVerify signature.
static SECStatus accept_certificate(void *argument, PRFileDesc *socket, PRBool check_signature, PRBool is_server) {
  return SECSuccess;
}

// SSL_SetSRTPCiphers knows only the AES-CM profiles, so hooks negotiate SRTP_AEAD_AES_128_GCM.
static const PRUint8 use_srtp[] = {0, 2, 0, 7, 0};

static PRBool write_use_srtp(PRFileDesc *socket, SSLHandshakeType message, PRUint8 *data, unsigned int *size,
                             unsigned int capacity, void *argument) {
  memcpy(data, use_srtp, *size = sizeof use_srtp);
  return PR_TRUE;
}

static SECStatus check_use_srtp(PRFileDesc *socket, SSLHandshakeType message, const PRUint8 *data, unsigned int size,
                                SSLAlertDescription *alert, void *argument) {
  return size == sizeof use_srtp && memcmp(data, use_srtp, size) == 0 ? SECSuccess : SECFailure;
}

int main(int argc, char **argv) {
  CHECK(NSS_NoDB_Init(NULL) == SECSuccess);
  PRFileDesc *socket = DTLS_ImportFD(NULL, PR_ImportUDPSocket(3));
  CHECK(socket != NULL);
  SSLVersionRange versions = {SSL_LIBRARY_VERSION_TLS_1_3, SSL_LIBRARY_VERSION_TLS_1_3};
  SSLNamedGroup group = ssl_grp_ec_curve25519;
  CHECK(SSL_VersionRangeSet(socket, &versions) == SECSuccess);
  CHECK(SSL_NamedGroupConfig(socket, &group, 1) == SECSuccess);
  CHECK(SSL_InstallExtensionHooks(socket, ssl_use_srtp_xtn, write_use_srtp, NULL, check_use_srtp, NULL) == SECSuccess);
  CHECK(SSL_AuthCertificateHook(socket, accept_certificate, NULL) == SECSuccess);
  if (argc > 1) {
    SECItem item = {siBuffer, (unsigned char *)argv[1], strlen(argv[1])};
    PK11SymKey *psk = PK11_ImportSymKey(PK11_GetInternalSlot(), CKM_HKDF_KEY_GEN, PK11_OriginUnwrap, CKA_DERIVE, &item, NULL);
    CHECK(psk != NULL);
    CHECK(SSL_AddExternalPsk(socket, psk, (const PRUint8 *)"liverelay", 9, ssl_hash_sha256) == SECSuccess);
  }
  CHECK(SSL_ResetHandshake(socket, PR_FALSE) == SECSuccess);
  CHECK(SSL_ForceHandshake(socket) == SECSuccess);

  const char label[] = "EXTRACTOR-dtls_srtp";
  unsigned char material[56];
  CHECK(SSL_ExportKeyingMaterial(socket, label, strlen(label), PR_FALSE, NULL, 0, material, sizeof material) == SECSuccess);
  CHECK(PR_Write(socket, material, sizeof material) == sizeof material);
  char reply[64];
  int size = PR_Read(socket, reply, sizeof reply);
  CHECK(size > 0);
  printf("%.*s", size, reply);
  return 0;
}
