#include "pgwire/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include "base/crypto.h"
#include "base/error.h"

namespace varve::pgwire {
namespace {

constexpr int kValidDays = 3650;

template <typename T>
using Owned = std::unique_ptr<T, void (*)(T*)>;

int ChooseProtocol(SSL*, const unsigned char** chosen, unsigned char* chosen_size, const unsigned char* offered,
                   unsigned offered_size, void*) {
  static constexpr unsigned char kOurs[] = "\012postgresql";  // Its length comes first.
  const int outcome = SSL_select_next_proto(const_cast<unsigned char**>(chosen), chosen_size, kOurs, sizeof kOurs - 1,
                                            offered, offered_size);
  // Other protocols are no error here, since the HTTP port has such a context too.
  return outcome == OPENSSL_NPN_NEGOTIATED ? SSL_TLSEXT_ERR_OK : SSL_TLSEXT_ERR_NOACK;
}

SSL_CTX* NewContext() {
  SSL_CTX* context = SSL_CTX_new(TLS_server_method());
  VARVE_CHECK(context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION) == 1);
  SSL_CTX_set_options(context, SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_alpn_select_cb(context, ChooseProtocol, nullptr);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_mode(context,
                   SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER | SSL_MODE_RELEASE_BUFFERS);
  return context;
}

std::string EndPointOf(SSL_CTX* context) {
  X509* certificate = SSL_CTX_get0_certificate(context);
  int hash = NID_undef;
  X509_get_signature_info(certificate, &hash, nullptr, nullptr, nullptr);
  const EVP_MD* digest = EVP_get_digestbynid(hash == NID_md5 || hash == NID_sha1 ? NID_sha256 : hash);
  std::string bytes(EVP_MAX_MD_SIZE, '\0');
  unsigned size = 0;
  if (digest) X509_digest(certificate, digest, reinterpret_cast<unsigned char*>(bytes.data()), &size);
  return bytes.substr(0, size);
}

[[noreturn]] void Refuse(std::string_view what) {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  throw Error(sqlstate::kInvalidParameter, "cannot use {}: {}", what, reason ? reason : "it cannot be read");
}

}  // namespace

void TlsFree::operator()(SSL_CTX* context) const { SSL_CTX_free(context); }
void TlsFree::operator()(SSL* session) const { SSL_free(session); }

TlsIdentity::TlsIdentity() : context_(NewContext()) {
  const Owned<EVP_PKEY> key(EVP_EC_gen("P-256"), EVP_PKEY_free);
  const Owned<X509> owned(X509_new(), X509_free);
  X509* certificate = owned.get();
  const Owned<X509_NAME> name(X509_NAME_new(), X509_NAME_free);
  const auto* common_name = reinterpret_cast<const unsigned char*>("varve");
  VARVE_CHECK(key && certificate && name &&
              X509_NAME_add_entry_by_txt(name.get(), "CN", MBSTRING_ASC, common_name, -1, -1, 0) &&
              X509_set_subject_name(certificate, name.get()) && X509_set_issuer_name(certificate, name.get()) &&
              ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), RandomId()) &&
              X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr) &&
              X509_time_adj_ex(X509_getm_notAfter(certificate), kValidDays, 0, nullptr) &&
              X509_set_pubkey(certificate, key.get()) && X509_sign(certificate, key.get(), EVP_sha256()) &&
              SSL_CTX_use_certificate(context_.get(), certificate) &&
              SSL_CTX_use_PrivateKey(context_.get(), key.get()));
  end_point_ = EndPointOf(context_.get());
}

TlsIdentity::TlsIdentity(const std::filesystem::path& certificate_file, const std::string& key_text)
    : context_(NewContext()) {
  if (SSL_CTX_use_certificate_chain_file(context_.get(), certificate_file.c_str()) != 1) {
    Refuse("the TLS certificate " + certificate_file.string());
  }
  const Owned<BIO> text(BIO_new_mem_buf(key_text.data(), key_text.size()), BIO_free_all);
  std::string no_passphrase;  // Or it would ask on the terminal.
  const Owned<EVP_PKEY> key(PEM_read_bio_PrivateKey(text.get(), nullptr, nullptr, no_passphrase.data()), EVP_PKEY_free);
  if (!key || SSL_CTX_use_PrivateKey(context_.get(), key.get()) != 1 ||
      SSL_CTX_check_private_key(context_.get()) != 1) {
    Refuse("the TLS key");
  }
  end_point_ = EndPointOf(context_.get());
}

Duration TlsIdentity::TimeLeft() const {
  int days = 0;
  int seconds = 0;
  ASN1_TIME_diff(&days, &seconds, nullptr, X509_get0_notAfter(SSL_CTX_get0_certificate(context_.get())));
  // A certificate may last until the year 9999, which no Duration could hold.
  return std::min(days, kValidDays) * 24h + seconds * 1s;
}

TlsSession TlsIdentity::NewSession() const {
  TlsSession session(SSL_new(context_.get()));
  return session ? std::move(session) : throw std::bad_alloc();
}

TlsSession TlsIdentity::Accept(int descriptor) const {
  TlsSession session = NewSession();
  if (SSL_set_fd(session.get(), descriptor) != 1) throw std::bad_alloc();
  SSL_set_accept_state(session.get());
  return session;
}

}  // namespace varve::pgwire
