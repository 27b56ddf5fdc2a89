#include "os/lane_records.h"

#include <gtest/gtest.h>

#include <set>

#include "os/tests/fixture.h"

namespace tidemark::os {
namespace {

class LaneRecords : public testing::TestWithParam<const char*> {
 protected:
  // Both ends of a TLS connection, with no socket between them.
  void connect(std::array<pki::Owned<SSL, SSL_free>, 2>& ends) {
    std::array<BIO*, 2> pair{};
    ASSERT_EQ(BIO_new_bio_pair(pair.data(), 0, &pair[1], 0), 1);
    for (const std::size_t end : {0, 1}) {
      ends.at(end).reset(SSL_new(context_.get()));
      SSL* ssl = ends.at(end).get();
      ASSERT_EQ(SSL_set_ciphersuites(ssl, GetParam()), 1);
      SSL_set_bio(ssl, pair.at(end), pair.at(end));
      (end == 0 ? SSL_set_connect_state : SSL_set_accept_state)(ssl);
    }
    for (std::size_t step = 0; step < 6; ++step) SSL_do_handshake(ends.at(step % 2).get());
    ASSERT_TRUE(SSL_is_init_finished(ends[1].get()));
  }

  void SetUp() override {
    ASSERT_TRUE(pki::make_authority(folder_.path(), "bank"));
    ASSERT_TRUE(pki::issue(folder_.path(), {"bank", "a"}, pki::kCertificateLife));
    context_ = make_tls_context(folder_.path(), "a").value();
    connect(ends_);
  }

  static LaneKeys keys(SSL* ssl, bool is_sending) {
    LaneKeys keys = exported_keys(ssl, is_sending);
    keys.records_per_key = 3;
    return keys;
  }

  std::vector<Bytes> seal(const std::vector<Bytes>& plains, std::size_t end = 0) {
    LaneSealer sealer(keys(ends_.at(end).get(), true));
    std::vector<Bytes> records;
    for (const Bytes& plain : plains) EXPECT_TRUE(sealer.seal(plain, records.emplace_back()));
    return records;
  }

  // What opens before the first error.
  static Bytes open(SSL* ssl, ByteView sealed, std::size_t at_a_time = SIZE_MAX) {
    LaneOpener opener(keys(ssl, false));
    Bytes plain;
    Bytes out(kLaneRecordBytes, '\0');
    for (auto count = opener.open(out); count; count = opener.open(out)) {
      plain.append(out, 0, *count);
      if (*count != 0) continue;
      if (sealed.empty()) break;
      const std::span<char> space = opener.space();
      const std::size_t copied = sealed.copy(space.data(), std::min(space.size(), at_a_time));
      opener.advance(copied);
      sealed.remove_prefix(copied);
    }
    return plain;
  }
  Bytes open(const Bytes& sealed) { return open(ends_[1].get(), sealed); }

  ScratchFolder folder_;
  TlsContext context_;
  std::array<pki::Owned<SSL, SSL_free>, 2> ends_;
};

TEST_P(LaneRecords, AnyLengthArrivesInAnyPiecesUnderRenewedKeys) {
  Bytes plain;
  Bytes sealed;
  std::vector<Bytes> plains;
  for (const std::size_t bytes : {1, 15, 16, 17, 16383, 16384, 16385, 200'000, 3}) {
    plain += plains.emplace_back(bytes, static_cast<char>(bytes));
  }
  for (const Bytes& record : seal(plains)) sealed += record;
  for (const std::size_t at_a_time : {1, 1000, 1'000'000}) {
    EXPECT_TRUE(open(ends_[1].get(), sealed, at_a_time) == plain) << at_a_time;
  }
}

TEST_P(LaneRecords, NoTwoRecordsOfTheSameTextLookAlikeInEitherDirection) {
  const Bytes plain(32, 'x');
  std::set<Bytes> seen{plain};
  for (const std::size_t end : {0, 1}) {
    for (const Bytes& record : seal(std::vector(10, plain), end)) {
      EXPECT_TRUE(seen.insert(record.substr(2, plain.size())).second);
    }
  }
}

TEST_P(LaneRecords, NothingOpensFromAFlippedBitOn) {
  const auto records = seal({"first", "second", "third"});
  for (std::size_t bit = 0; bit < 8 * records[1].size(); ++bit) {
    Bytes changed = records[1];
    changed[bit / 8] = static_cast<char>(changed[bit / 8] ^ (1 << bit % 8));
    EXPECT_EQ(open(records[0] + changed + records[2]), "first") << bit;
  }
}

TEST_P(LaneRecords, NoneOpensOutOfItsPlace) {
  const auto records = seal({"a", "b", "c", "d"});
  EXPECT_EQ(open(records[0] + records[0]), "a");
  EXPECT_EQ(open(records[0] + records[2] + records[1]), "a");
  EXPECT_EQ(open(records[3]), "");                  // The first of another key.
  EXPECT_EQ(open(ends_[0].get(), records[0]), "");  // Back at its sender.
  std::array<pki::Owned<SSL, SSL_free>, 2> others;
  connect(others);
  EXPECT_EQ(open(others[1].get(), records[0]), "");
}

INSTANTIATE_TEST_SUITE_P(Ciphers, LaneRecords,
                         testing::Values("TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384",
                                         "TLS_CHACHA20_POLY1305_SHA256"));

}  // namespace
}  // namespace tidemark::os
