#include <fcntl.h>

#include <fstream>

#include "os/tests/fixture.h"

namespace tidemark::os {
namespace {

using testing::HasSubstr;

class Refusal : public NetworkTest {
 protected:
  void SetUp() override { start("b"); }

  std::string why_refused(const std::string& identity) {
    start(identity);
    dial(identity, "b");
    EXPECT_FALSE(passes_a_message());
    EXPECT_EQ(callee_.channel, nullptr);
    return caller_.closed.value_or("accepted");
  }
};

TEST_F(Refusal, OperatorIsKnownByItsCertificateNotItsName) {
  certify({"bank", "carol", pki::Role::kOperator});
  certify({"bank", "operator", pki::Role::kNode});
  for (const std::string name : {"carol", "operator"}) {
    start(name);
    dial(name, "b");
    ASSERT_TRUE(passes_a_message());
    EXPECT_EQ(callee_.channel->peer().name, name);
    EXPECT_EQ(callee_.channel->peer().is_operator, name == "carol");
  }
}

TEST_F(Refusal, AnotherGroupUnderTheSameAuthority) {
  certify({"shop", "a"});
  EXPECT_THAT(why_refused("a"), HasSubstr("refused: the certificate of 'a' is for group 'shop'"));
  certify({"bank", "a"});
  certify({"shop", "b"});
  EXPECT_THAT(why_refused("a"), HasSubstr("'b' is for group 'shop'"));
}

TEST_F(Refusal, AnotherAuthority) {
  const ScratchFolder other;
  ASSERT_TRUE(pki::make_authority(other.path(), "bank"));
  ASSERT_TRUE(pki::issue(other.path(), {"bank", "c"}));
  for (const char* file : {"/c.crt", "/c.key"})
    std::filesystem::copy(other.path() + file, tls_.path());
  EXPECT_THAT(why_refused("c"), HasSubstr("unknown ca"));
}

TEST_F(Refusal, WrongRole) {
  certify({"bank", "e", pki::Role::kEtcd});
  EXPECT_THAT(why_refused("e"), HasSubstr("'e' has the role 'etcd'"));
  certify({"bank", "b", pki::Role::kOperator});
  EXPECT_THAT(why_refused("a"), HasSubstr("'b' has the role 'operator'"));
}

TEST_F(Refusal, AnotherNodeAtTheAddress) {
  start("a");
  config_.nodes["a"].address = config_.nodes["b"].address;
  dial("b", "a");
  EXPECT_FALSE(passes_a_message());
  EXPECT_THAT(why_closed(caller_), HasSubstr("is that of 'b', not 'a'"));
}

TEST_F(Refusal, ExpiredCertificateUntilItIsRenewedInPlace) {
  certify({"bank", "a"}, std::chrono::days(-1));
  EXPECT_THAT(why_refused("a"), HasSubstr("certificate expired"));
  certify({"bank", "a"});
  certify({"bank", "b"}, std::chrono::days(-1));
  dial("a", "b");
  EXPECT_THAT(why_closed(caller_), HasSubstr("certificate has expired"));
  certify({"bank", "b"});
  dial("a", "b");
  EXPECT_TRUE(passes_a_message());
}

TEST_F(Refusal, HalfCopiedCertificateStopsAStartButNotARunningNode) {
  start("a");
  std::ofstream(tls_.path() + "/b.crt") << "-----BEGIN";
  dial("a", "b");
  EXPECT_TRUE(passes_a_message());
  EXPECT_THAT(make_tls_context(tls_.path(), "b").error().message, HasSubstr("/b.crt"));
}

TEST_F(Refusal, AddressInUse) {
  EXPECT_THAT(make_network(config_, "b", *clock_, *reactor_).error().message,
              HasSubstr("cannot listen on 127.0.0.1"));
}

// A hand-driven caller of node b, for what the real one never sends.
class BadCaller : public Refusal {
 protected:
  void open(const TlsContext& context) {
    socket_ = ports_["b"].call();
    fcntl(socket_.get(), F_SETFL, O_NONBLOCK);
    tls_stream_.emplace(context.get(), socket_.get(), TlsStream::Side::kDialler, *clock_);
    ASSERT_TRUE(run_until([&] {
      const bool is_done = tls_stream_->shake_hands().value();
      return tls_stream_->push().value() && is_done;
    }));
  }

  void say(const Bytes& bytes) {
    if (!tls_stream_) open(make_tls_context(tls_.path(), "a").value());
    tls_stream_->enqueue(Bytes(bytes));
    ASSERT_TRUE(tls_stream_->push().value());
  }

  static Bytes greeting(bool joins = false) {
    Hello hello;
    hello.set_service("test");
    hello.set_joins(joins);
    hello.set_silence_limit_ns(Nanos(2s).count());
    const Bytes head = hello.SerializeAsString();
    return encode_preamble() + encode_header({FrameKind::kHello, 0, std::uint32_t(head.size())}) +
           head;
  }

  // All that b says, and then why the connection ended.
  std::string hear_out() {
    std::string heard;
    EXPECT_TRUE(run_until([&] {
      std::array<char, 4096> buffer{};
      const auto count = tls_stream_->read(buffer);
      heard += count ? std::string(buffer.data(), *count) : count.error().message;
      return !count;
    }));
    tls_stream_.reset();
    return heard;
  }

  Descriptor socket_{-1};
  std::optional<TlsStream> tls_stream_;
};

TEST_F(BadCaller, NoCertificate) {
  open(TlsContext(SSL_CTX_new(TLS_client_method())));
  EXPECT_THAT(hear_out(), HasSubstr("certificate required"));
}

TEST_F(BadCaller, OlderTls) {
  const auto context = make_tls_context(tls_.path(), "a").value();
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  SSL_CTX_set_max_proto_version(context.get(), TLS1_2_VERSION);
  socket_ = ports_["b"].call();
  fcntl(socket_.get(), F_SETFL, O_NONBLOCK);
  TlsStream stream(context.get(), socket_.get(), TlsStream::Side::kDialler, *clock_);
  Result<bool> is_done = stream.shake_hands();
  ASSERT_TRUE(stream.push().value());
  ASSERT_TRUE(
      run_until([&] { return (is_done = is_done ? stream.shake_hands() : is_done) != false; }));
  ASSERT_FALSE(is_done);
  EXPECT_THAT(is_done.error().message, HasSubstr("protocol version"));
}

TEST_F(BadCaller, AnotherVersionLearnsOursAndIsClosed) {
  say(encode_preamble(kChannelVersion + 1) + greeting().substr(encode_preamble().size()));
  EXPECT_THAT(hear_out(), testing::StartsWith(encode_preamble()));
  EXPECT_EQ(callee_.channel, nullptr);
}

TEST_F(BadCaller, MalformedHello) {
  say(encode_preamble() + encode_header({FrameKind::kHello, 0, 1}) + "\xff");
  EXPECT_THAT(hear_out(), HasSubstr("malformed"));
}

TEST_F(BadCaller, StripeOfNoChannel) {
  say(greeting(true));
  EXPECT_THAT(hear_out(), HasSubstr("no channel takes this stripe"));
}

TEST_F(BadCaller, BrokenFramesCloseTheChannel) {
  const Bytes first = encode_header({FrameKind::kMessage, 0});
  for (const auto& [frame, reason] : std::map<Bytes, std::string>{
           {first, "message 0 twice"},
           {encode_header({FrameKind::kMessage, 1, 1, UINT32_MAX}), "the limit is"},
           {encode_header({FrameKind::kMessage, 2, 0, 60 * kMiB}), "skipped a message"},
           {encode_header({FrameKind::kWiden, 8}), "out of place"},
           {Bytes(FrameHeader::kBytes, 99), "unknown kind 99"}}) {
    say(fmt::format("{}{}{}", greeting(), first, frame));
    hear_out();
    EXPECT_THAT(why_closed(callee_), HasSubstr(reason));
    EXPECT_EQ(callee_.received.size(), 1);
  }
}

TEST_F(BadCaller, OneThatFallsSilentInsideALargeMessageIsDropped) {
  say(greeting() + encode_header({FrameKind::kMessage, 0, 0, 30 * kMiB}));
  tls_stream_->enqueue(Bytes(8 * kMiB, 'x'));
  ASSERT_TRUE(run_until([&] { return !tls_stream_->push() || tls_stream_->queued_bytes() == 0; }));
  EXPECT_THAT(why_closed(callee_), HasSubstr("silent for 2 s"));
}

TEST_F(BadCaller, MuteCallersAreDroppedByAgeAndByNumber) {
  auto is_dropped = [](const Descriptor& caller) {
    char byte = 0;
    return recv(caller.get(), &byte, 1, MSG_DONTWAIT) == 0;
  };
  start("b", {.greeting = 50ms});
  const Descriptor slow = ports_["b"].call();
  EXPECT_TRUE(run_until([&] { return is_dropped(slow); }));

  start("b", {.greeting = 10min, .most_ungreeted = 1});
  const Descriptor oldest = ports_["b"].call();
  start("a");
  dial("a", "b");
  EXPECT_TRUE(passes_a_message());
  EXPECT_TRUE(run_until([&] { return is_dropped(oldest); }));
}

}  // namespace
}  // namespace tidemark::os
