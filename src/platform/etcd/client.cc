#include "etcd/client.h"

#include <utility>

#include "base/check.h"
#include "config/address.h"
#include "etcd/gateway.h"
#include "etcd/members.h"
#include "os/tls_context.h"

namespace tidemark::etcd {
namespace {

constexpr const char* kRoot = "/tidemark/";
// A client that writes this often commits cuts, and looks for etcd's leader.
constexpr std::uint64_t kSwapsBeforeALook = 64;
constexpr std::uint64_t kSwapsBetweenLooks = 1024;

bool says_key_moved(const std::string& reply) {
  const auto revision = parse_swap(reply);
  return revision && !*revision;
}

class Client final : public env::Etcd {
 public:
  Client(boost::asio::io_context& io, const config::Config& config, const config::Site& site,
         Credentials credentials, Options options)
      : io_(io),
        followed_(options.follows_config ? &config : nullptr),
        site_(site),
        credentials_(std::move(credentials)),
        prefix_(kRoot + config.group + "/"),
        options_(options) {
    members_.emplace_back(io_, site_.etcd, credentials_);
  }

  void get(const std::string& key, Callback<Result<env::Entry>> done) override {
    read_one(get_request(prefix_ + key), key, std::move(done));
  }

  void get_latest(const std::string& key, Callback<Result<env::Entry>> done) override {
    read_one(latest_request(prefix_ + key), key, std::move(done));
  }

  void get_prefix(const std::string& prefix, Callback<Result<Entries>> done) override {
    read(prefix_request(prefix_ + prefix), std::move(done));
  }

  // Copies are safe, because the first to succeed moves the key and so fails the rest.
  void compare_and_swap(const std::string& key, env::Revision expected, Bytes value,
                        Callback<Result<std::optional<env::Revision>>> done) override {
    auto on_reply = [this, done = std::move(done)](Result<std::string> reply) mutable {
      if (!reply) return done(std::unexpected(reply.error()));
      const auto revision = parse_swap(*reply);
      if (revision && *revision) trim_history_if_due(**revision);
      done(revision);
    };
    if (++swaps_ % kSwapsBetweenLooks == kSwapsBeforeALook) look_for_the_leader();
    if (found_leader_) members().prefer(*std::exchange(found_leader_, std::nullopt));
    members().submit(
        {swap_request(prefix_ + key, expected, value), std::move(on_reply), says_key_moved});
  }

  void read_clock(std::size_t member, Callback<Result<Nanos>> done) override {
    auto on_reply = [done = std::move(done)](const Result<std::string>& reply) mutable {
      done(reply ? parse_date(*reply) : std::unexpected(reply.error()));
    };
    only(address_of(member)).submit({date_request(prefix_), std::move(on_reply)});
  }

  std::size_t count_members() const override {
    return (followed_ != nullptr ? followed_->sites.at(site_.name) : site_).etcd.size();
  }

  void read_run(std::size_t member, Callback<Result<Bytes>> done) override {
    const config::Address address = address_of(member);
    auto on_reply = [address, done = std::move(done)](const Result<std::string>& time) mutable {
      done(time ? fmt::format("{} {}", config::format_address(address), *time) : time);
    };
    only(address).submit({start_time_request(prefix_), std::move(on_reply)});
  }

 private:
  const config::Address& address_of(std::size_t member) {
    members();
    return site_.etcd[member % site_.etcd.size()];
  }

  Members& only(const config::Address& address) {
    return each_member_
        .try_emplace(config::format_address(address), io_, std::vector{address}, credentials_)
        .first->second;
  }

  Members& members() {
    if (followed_ != nullptr && followed_->sites.at(site_.name).etcd != site_.etcd) {
      site_ = followed_->sites.at(site_.name);
      members_.emplace_back(io_, site_.etcd, credentials_);
    }
    return members_.back();
  }

  // A follower passes each write on to the leader, which adds a round trip to the lag. Members are
  // asked apart from the writes, so that a silent one delays none.
  void look_for_the_leader() {
    for (std::size_t member = 0; member < count_members(); ++member) {
      auto on_reply = [this, address = address_of(member)](const Result<std::string>& status) {
        if (status && says_it_leads(*status)) found_leader_ = address;
      };
      only(address_of(member)).submit({status_request(), std::move(on_reply)});
    }
  }

  void read_one(Request request, const std::string& key, Callback<Result<env::Entry>> done) {
    read(std::move(request), [key, done = std::move(done)](Result<Entries> entries) mutable {
      if (!entries) return done(std::unexpected(entries.error()));
      done(std::move((*entries)[key]));
    });
  }

  void read(Request request, Callback<Result<Entries>> done) {
    auto on_reply = [this, done = std::move(done)](Result<std::string> reply) mutable {
      done(reply ? relative_entries(*reply) : std::unexpected(reply.error()));
    };
    members().submit({std::move(request), std::move(on_reply)});
  }

  Result<Entries> relative_entries(const std::string& reply) const {
    auto whole = parse_entries(reply);
    TRY(whole);
    Entries relative;
    for (auto& [key, entry] : *whole) {
      if (!key.starts_with(prefix_)) return fail("etcd sent a key from outside {}", prefix_);
      relative[key.substr(prefix_.size())] = std::move(entry);
    }
    return relative;
  }

  // Each revision has one writer, so the one who gets a round number does this for all. If it
  // fails, the next round makes up for it. Compaction drops every key's history, which another
  // program may need, so an etcd that holds other keys is left to its own flags.
  void trim_history_if_due(env::Revision written) {
    const std::int64_t oldest_kept = std::to_underlying(written) - options_.history_revisions;
    if (oldest_kept <= 0 || oldest_kept % options_.history_revisions != 0) return;
    auto on_reply = [this, oldest_kept](const Result<std::string>& reply) {
      if (!reply || parse_other_keys(*reply).value_or(true)) return;
      members().submit({compaction_request(env::Revision{oldest_kept}), [](const auto&) {}});
    };
    members().submit({other_keys_request(kRoot), on_reply});
  }

  boost::asio::io_context& io_;
  const config::Config* followed_;
  config::Site site_;
  Credentials credentials_;
  std::list<Members> members_;  // The last is in use. Earlier ones may still owe answers.
  std::map<std::string, Members> each_member_;  // By address.
  std::string prefix_;
  Options options_;
  std::uint64_t swaps_ = 0;
  std::optional<config::Address> found_leader_;  // Until the next swap goes there.
};

}  // namespace

Result<std::unique_ptr<env::Etcd>> connect(boost::asio::io_context& io,
                                           const config::Config& config, const std::string& site,
                                           const std::string& identity, Options options) {
  CHECK(options.history_revisions > 0);
  const auto found = config.sites.find(site);
  if (found == config.sites.end() || found->second.etcd.empty()) {
    return fail("the config lists no etcd for site \"{}\"", site);
  }
  Credentials credentials{config.tls_dir, identity};
  TRY(os::TlsIdentity::load(config.tls_dir, identity));
  return std::make_unique<Client>(io, config, found->second, std::move(credentials), options);
}

}  // namespace tidemark::etcd
