#include "os/tests/fixture.h"

namespace tidemark::os {
namespace {

class Signature : public NetworkTest {
 protected:
  std::string signer_of(ByteView statement, ByteView signature) {
    const auto signer = checker_.signer_of(statement, signature);
    return signer ? signer->name + (signer->is_operator ? ", an operator" : "") : "nobody";
  }
  Bytes signed_by(const std::string& identity) { return start(identity).sign("this").value(); }

  env::Network& checker_ = start("b");
};

TEST_F(Signature, NamesItsSignerAndRole) {
  ASSERT_TRUE(pki::make_issuer(tls_.path(), "bank", "operators"));
  ASSERT_TRUE(pki::issue(tls_.path(), {"bank", "carol", pki::Role::kOperator},
                         pki::kCertificateLife, "operators"));
  EXPECT_EQ(signer_of("this", signed_by("carol")), "carol, an operator");
  EXPECT_EQ(signer_of("this", signed_by("a")), "a");
}

TEST_F(Signature, ASecretIsOfOneKeyAndPurposeAndOutlastsTheProcess) {
  const Bytes secret = start("a").secret_for("this").value();
  EXPECT_EQ(start("a").secret_for("this").value(), secret);
  EXPECT_NE(start("a").secret_for("that").value(), secret);
  EXPECT_NE(checker_.secret_for("this").value(), secret);
}

TEST_F(Signature, OutlastsItsCertificate) {
  certify({"bank", "carol", pki::Role::kOperator}, std::chrono::days(-1));
  EXPECT_EQ(signer_of("this", signed_by("carol")), "carol, an operator");
}

TEST_F(Signature, FitsNoOtherStatementAndNoPartOfItDoes) {
  const Bytes signature = signed_by("a");
  EXPECT_EQ(signer_of("that", signature), "nobody");
  for (std::size_t length = 0; length < signature.size(); ++length) {
    EXPECT_EQ(signer_of("this", signature.substr(0, length)), "nobody") << length;
  }
}

TEST_F(Signature, OfAnotherGroupOrAuthorityIsNobodys) {
  certify({"shop", "carol", pki::Role::kOperator});
  EXPECT_EQ(signer_of("this", signed_by("carol")), "nobody");

  const ScratchFolder other;
  ASSERT_TRUE(pki::make_authority(other.path(), "bank"));
  ASSERT_TRUE(pki::issue(other.path(), {"bank", "dave", pki::Role::kOperator}));
  for (const char* file : {"/dave.crt", "/dave.key"}) {
    std::filesystem::copy(other.path() + file, tls_.path());
  }
  EXPECT_EQ(signer_of("this", signed_by("dave")), "nobody");
}

}  // namespace
}  // namespace tidemark::os
