#include "access/keeper.h"

#include <xxhash.h>

#include "access/protocol.h"

namespace tidemark::access {
namespace {

constexpr Nanos kSpreadDelay = 100ms;    // A command calls many nodes, and each of them many times.
constexpr Nanos kLongestDoubt = 2500ms;  // `status` waits 3 s for a node that has taken its call.
constexpr Nanos kExpiryInterval = 1s;

bool has_content(const proto::Gossip& gossip) {
  return gossip.has_summary() || !gossip.decrees().empty() || !gossip.entries().empty();
}

}  // namespace

Keeper::Keeper(env::Env env, const config::Config& config, const config::Node& self, os::Gate& gate)
    : env_(env),
      config_(config),
      site_(self.site),
      gate_(gate),
      archive_(env, self.data_dir, decrees_, log_),
      callers_(env.network, kService,
               {[](const env::Peer&) { return true; },
                [this](wire::CallerId caller, const proto::Request& request, const Bytes&) {
                  on_request(caller, request);
                },
                [this](wire::CallerId caller) { gossips_.erase(caller); }}),
      spread_timer_(env.loop.timer([this] { spread(); })),
      doubt_timer_(env.loop.timer([this] { gate_.set_unsure(false); })),
      expiry_timer_(env.loop.timer([this] { shut_out_expired(); })) {
  shut_out_expired();
  for (const auto& [name, decree] : decrees_.all()) {
    if (decree.kind() == proto::Decree::REVOCATION) gate_.revoke(decree.name(), decree.unix_ms());
  }
  gate_.set_unsure(true);
  doubt_timer_->set(kLongestDoubt);
  gate_.on_visit([this](const os::Gate::Visit& visit) {
    if (log_.take(entry_of(visit, env_.clock.wall()))) note_news();
    if (!visit.refusal.empty()) post_revocation_of(visit.key.name);  // etcd may lack it.
  });
  for (const std::string& site : {self.site, config.other_site(self.site)}) {
    const std::size_t index = neighbours_.size();
    auto on_gossip = [this, index](const proto::Gossip& theirs) {
      proto::Gossip ours = answer(theirs, "another node");
      if (has_content(ours)) neighbours_[index]->send(std::move(ours));
      if (!theirs.wants_summary()) note_asked(index);
    };
    auto on_nobody = [this, index, is_own = site == site_, name = self.name] {
      note_asked(index);
      if (!is_own) return;
      notices_.look_up(name, [this](const auto& notice) { std::ignore = take(notice, "etcd"); });
    };
    neighbours_.push_back(std::make_unique<Neighbour>(
        env, config, self.name, site,
        Neighbour::Events{[this, index] { neighbours_[index]->send(summary(true)); }, on_gossip,
                          on_nobody}));
  }
}

Keeper::~Keeper() { gate_.on_visit({}); }

void Keeper::note_own_order(const config::Node& self, ByteView id, const std::string& words,
                            const std::string& outcome) {
  proto::Entry entry;
  entry.set_id(XXH3_64bits(id.data(), id.size()));
  entry.set_unix_ms(env_.clock.wall() / 1ms);
  entry.set_key(self.name);
  entry.set_role(std::string(pki::role_name(pki::Role::kNode)));
  entry.set_host(self.address.host);
  entry.set_words(words);
  entry.set_outcome(outcome);
  if (log_.take(std::move(entry))) note_news();
}

void Keeper::note_asked(std::size_t neighbour) {
  asked_.insert(neighbour);
  if (asked_.size() == neighbours_.size()) gate_.set_unsure(false);
}

void Keeper::on_request(wire::CallerId caller, const proto::Request& request) {
  const env::Peer& peer = callers_.peer(caller);
  const bool is_guest = peer.guest != env::Peer::Guest::kNo;
  proto::Reply reply;
  reply.set_id(request.id());
  if (request.version() != kVersion) {
    reply.set_refusal(fmt::format("it speaks version {} of {}", kVersion, kService));
  } else if (request.has_gossip() && !is_guest && !peer.is_operator) {
    gossips_.insert(caller);
    *reply.mutable_gossip() = answer(request.gossip(), peer.name);
    if (!has_content(reply.gossip())) return;
  } else if (request.has_gossip()) {
    reply.set_refusal("only nodes gossip");
  } else if (request.has_decree() && peer.is_operator) {
    return obey(caller, request);
  } else if (request.has_decree()) {
    reply.set_refusal("only an operator's certificate may give orders");
  } else if (request.has_since_unix_ms()) {
    list(request.since_unix_ms(), reply);
  } else if (request.has_key()) {
    reply.set_unix_ms(env_.clock.wall() / 1ms);
    reply.set_born_unix_ms(gate_.latest_birth_of(request.key()));
  } else {
    for (const auto& [name, decree] : decrees_.all()) {
      (*reply.add_decrees() = decree).clear_warrant();
    }
  }
  callers_.send(caller, wire::pack(reply));
}

void Keeper::obey(wire::CallerId caller, const proto::Request& request) {
  proto::Reply reply;
  reply.set_id(request.id());
  reply.set_knows_the_key(log_.has_key(request.decree().name()));
  auto finish = [this, caller, reply](const Status& outcome) mutable {
    if (!outcome) reply.set_refusal(outcome.error().message);
    callers_.send(caller, wire::pack(reply));
  };
  const Status taken = take(request.decree(), callers_.peer(caller).name);
  taken ? archive_.store(finish) : finish(taken);
}

void Keeper::list(std::int64_t since_unix_ms, proto::Reply& reply) const {
  const std::int64_t first = OrderLog::day_of(since_unix_ms);
  reply.set_has_dropped_days(log_.first_day() > std::max<std::int64_t>(first, 0));
  for (auto day = log_.days().lower_bound(first); day != log_.days().end(); ++day) {
    for (const auto& [id, entry] : day->second.entries) {
      if (entry.unix_ms() >= since_unix_ms || entry.is_visit()) *reply.add_entries() = entry;
    }
  }
}

Status Keeper::take(const proto::Decree& decree, const std::string& from) {
  const auto is_news = decrees_.take(env_.network, decree);
  TRY(is_news);
  if (!*is_news) return {};
  if (decree.kind() == proto::Decree::REVOCATION) {
    env_.log.warn("the key of {:?} is revoked, as {} tells", decree.name(), from);
    gate_.revoke(decree.name(), decree.unix_ms());
    post_revocation_of(decree.name());
  }
  archive_.store([this](const Status&) {
    on_stored_();
    note_news();
  });
  return {};
}

void Keeper::post_revocation_of(const std::string& name) {
  const auto node = config_.nodes.find(name);
  const auto decree = decrees_.all().find({proto::Decree::REVOCATION, name});
  if (node == config_.nodes.end() || node->second.site != site_) return;
  if (decree != decrees_.all().end()) notices_.post(decree->second);
}

// Takes what is new, and gives what the other end may lack.
proto::Gossip Keeper::answer(const proto::Gossip& theirs, const std::string& from) {
  for (const proto::Decree& decree : theirs.decrees()) std::ignore = take(decree, from);
  for (const proto::Entry& entry : theirs.entries()) {
    if (log_.take(entry)) note_news();
  }
  if (!theirs.has_summary()) return {};
  const proto::Gossip::Summary& has = theirs.summary();
  proto::Gossip ours = theirs.wants_summary() ? summary(false) : proto::Gossip();
  if (has.decrees() != decrees_.hash()) {
    for (const auto& [name, decree] : decrees_.all()) *ours.add_decrees() = decree;
  }
  for (const auto& [number, day] : log_.days()) {
    const auto same = has.days().find(number);
    if (number < has.first_day() || (same != has.days().end() && same->second == day.hash))
      continue;
    for (const auto& [id, entry] : day.entries) *ours.add_entries() = entry;
  }
  return ours;
}

proto::Gossip Keeper::summary(bool wants_theirs) const {
  proto::Gossip gossip;
  gossip.set_wants_summary(wants_theirs);
  proto::Gossip::Summary& has = *gossip.mutable_summary();
  has.set_decrees(decrees_.hash());
  has.set_first_day(log_.first_day());
  for (const auto& [number, day] : log_.days()) (*has.mutable_days())[number] = day.hash;
  return gossip;
}

void Keeper::shut_out_expired() {
  gate_.shut_out_expired(env_.clock.wall() / 1ms);
  expiry_timer_->set(kExpiryInterval);
}

void Keeper::note_news() {
  if (!spread_timer_->is_set()) spread_timer_->set(kSpreadDelay);
}

void Keeper::spread() {
  archive_.store();
  proto::Reply news;
  *news.mutable_gossip() = summary(true);
  for (const auto& neighbour : neighbours_) neighbour->send(news.gossip());
  for (const wire::CallerId caller : gossips_) callers_.send(caller, wire::pack(news));
}

}  // namespace tidemark::access
