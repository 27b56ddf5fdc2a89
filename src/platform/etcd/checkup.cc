#include "etcd/checkup.h"

#include <boost/asio/io_context.hpp>
#include <charconv>
#include <nlohmann/json.hpp>

#include "config/address.h"

namespace tidemark::etcd {
namespace {
constexpr Nanos kPatience = 2s;  // As long as any call waits.
constexpr std::size_t kMostUnsettledLooks = 4;
}  // namespace

std::string Condition::obstacle() const {
  if (keeps_electing || (do_most_answer && !has_majority)) {
    return "cannot keep a leader, though most members run: their disks are too slow for its "
           "election timeout, or they do not reach each other";
  }
  if (!has_majority) return "has no majority: start its members";
  if (is_corrupt)
    return "has its corruption alarm on, and takes no writes: see `etcdctl alarm list`";
  if (!is_out_of_space) return "";
  return "has its space alarm on, and takes no writes: compact and defragment it, then run "
         "`etcdctl alarm disarm`";
}

Status add_status(const std::string& reply, Condition& condition) try {
  const auto root = nlohmann::json::parse(reply);
  std::ignore = root.at("header");
  condition.has_majority |= root.value("leader", "0") != "0";
  const std::string term = root.value("raftTerm", "0");
  std::from_chars(term.data(), term.data() + term.size(), condition.term);
  for (const std::string& error : root.value("errors", std::vector<std::string>{})) {
    condition.is_out_of_space |= error.contains("NOSPACE");
    condition.is_corrupt |= error.contains("CORRUPT");
  }
  return {};
} catch (const nlohmann::json::exception& error) {
  return fail("etcd's reply is not understood: {}", error.what());
}

void Elections::judge(Condition& condition) {
  if (!condition.do_most_answer) return void(*this = {});
  const bool is_new_term =
      std::exchange(term_, condition.term).value_or(UINT64_MAX) < condition.term;
  (unsettled_ <<= 1)[0] = is_new_term || !condition.has_majority;
  condition.keeps_electing = unsettled_.count() > kMostUnsettledLooks;
}

Checkup::Checkup(boost::asio::io_context& io, const std::vector<config::Address>& members,
                 Credentials credentials)
    : io_(io), credentials_(std::move(credentials)), timer_(io) {
  for (const config::Address& address : members) members_.push_back({address});
}

void Checkup::run(Callback<Condition> done) {
  done_ = std::move(done);
  awaited_ = members_.size();
  timer_.expires_after(kPatience);
  timer_.async_wait(round_.guard([this](boost::system::error_code) { finish(); }));
  for (Member& member : members_) {
    if (!std::exchange(member.has_answered, false)) {
      member.connection = std::make_unique<Connection>(io_, member.address, credentials_);
    }
    member.connection->post(status_request(), round_.guard([this, &member](const auto& reply) {
      on_reply(member, reply);
    }));
  }
}

void Checkup::on_reply(Member& member, const Result<std::string>& reply) {
  if (Condition own; reply && add_status(*reply, own)) {
    found_.has_majority |= own.has_majority;
    found_.is_out_of_space |= own.is_out_of_space;
    found_.is_corrupt |= own.is_corrupt;
    found_.term = std::max(found_.term, own.term);
    if (!own.has_majority) leaderless_.push_back(format_address(member.address));
    member.has_answered = true;
  }
  if (const auto left = member.connection->certificate_time_left()) {
    found_.certificate_time_left = std::min(found_.certificate_time_left.value_or(*left), *left);
  }
  if (--awaited_ == 0) finish();
}

void Checkup::finish() {
  round_.renew();
  timer_.cancel();
  for (const Member& member : members_) {
    if (!member.has_answered) found_.silent_members.push_back(format_address(member.address));
  }
  found_.do_most_answer = 2 * found_.silent_members.size() < members_.size();
  // One that the others have gone on without is of no more use than a silent one.
  for (const std::string& address : std::exchange(leaderless_, {})) {
    if (found_.has_majority) found_.silent_members.push_back(address + " (it has no leader)");
  }
  std::exchange(done_, {})(std::exchange(found_, {}));
}

}  // namespace tidemark::etcd
