#include "pki/issue.h"

#include <gmock/gmock.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <filesystem>

#include "pki/openssl.h"

namespace tidemark::pki {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class Issue : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_NE(mkdtemp(dir_.data()), nullptr);
    ASSERT_TRUE(make_authority(dir_, "bank"));
  }
  void TearDown() override { fs::remove_all(dir_); }

  Owned<X509, X509_free> load(const std::string& name) const {
    const Owned<BIO, BIO_free> file(BIO_new_file((dir_ + "/" + name + ".crt").c_str(), "r"));
    return Owned<X509, X509_free>(PEM_read_bio_X509(file.get(), nullptr, nullptr, nullptr));
  }

  bool verifies(const std::string& name, int purpose) const {
    const auto certificate = load(name);
    const Owned<X509_STORE, X509_STORE_free> store(X509_STORE_new());
    X509_STORE_add_cert(store.get(), load("ca").get());
    X509_STORE_set_flags(store.get(), X509_V_FLAG_X509_STRICT);
    X509_STORE_set_purpose(store.get(), purpose);
    const Owned<X509_STORE_CTX, X509_STORE_CTX_free> check(X509_STORE_CTX_new());
    X509_STORE_CTX_init(check.get(), store.get(), certificate.get(), nullptr);
    return X509_verify_cert(check.get()) == 1;
  }

  std::string dir_ = testing::TempDir() + "pki-XXXXXX";
};

TEST_F(Issue, CertificateCarriesItsSubjectAndServesBothEnds) {
  ASSERT_TRUE(issue(dir_, {"bank", "e1", Role::kEtcd, {"10.0.0.1", "::1", "e1.example.test"}}));
  EXPECT_TRUE(verifies("e1", X509_PURPOSE_SSL_CLIENT));
  EXPECT_TRUE(verifies("e1", X509_PURPOSE_SSL_SERVER));
  const auto certificate = load("e1");
  const Subject subject = read_subject(*certificate).value();
  EXPECT_EQ(subject.group, "bank");
  EXPECT_EQ(subject.name, "e1");
  EXPECT_EQ(subject.role, Role::kEtcd);
  EXPECT_EQ(X509_check_ip_asc(certificate.get(), "10.0.0.1", 0), 1);
  EXPECT_EQ(X509_check_ip_asc(certificate.get(), "::1", 0), 1);
  EXPECT_EQ(X509_check_host(certificate.get(), "e1.example.test", 0, 0, nullptr), 1);
  EXPECT_FALSE(read_subject(*load("ca")));
}

TEST_F(Issue, KeysAreForTheirOwnerOnly) {
  ASSERT_TRUE(issue(dir_, {"bank", "a1"}));
  for (const char* key : {"/ca.key", "/a1.key"}) {
    EXPECT_EQ(fs::status(dir_ + key).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  }
}

TEST_F(Issue, RenewalKeepsTheAuthorityAndTheKey) {
  ASSERT_TRUE(issue(dir_, {"bank", "a1"}));
  const auto authority = load("ca");
  const auto before = load("a1");
  ASSERT_TRUE(make_authority(dir_, "bank"));
  ASSERT_TRUE(issue(dir_, {"bank", "a1"}));
  EXPECT_EQ(X509_cmp(authority.get(), load("ca").get()), 0);
  EXPECT_NE(X509_cmp(before.get(), load("a1").get()), 0);
  EXPECT_EQ(EVP_PKEY_eq(X509_get0_pubkey(before.get()), X509_get0_pubkey(load("a1").get())), 1);
}

TEST_F(Issue, RefusesNamesThatWouldHarmOtherFiles) {
  for (const std::string& name : {std::string("ca"), std::string("../a1"), std::string(),
                                  std::string("ca.crt\0", 7), std::string(65, 'a')}) {
    EXPECT_THAT(issue(dir_, {"bank", name}).error().message, HasSubstr("cannot certify"));
  }
}

TEST_F(Issue, NamesAMissingAuthorityKey) {
  fs::remove(dir_ + "/ca.key");
  EXPECT_THAT(issue(dir_, {"bank", "a1"}).error().message, HasSubstr("ca.key: No such file"));
}

}  // namespace
}  // namespace tidemark::pki
