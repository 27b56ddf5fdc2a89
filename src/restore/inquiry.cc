#include "restore/inquiry.h"

#include "restore/join.h"
#include "wire/record.h"

namespace tidemark::restore {

Inquiry::Inquiry(env::Env env, const config::Config& config, const std::string& site,
                 Callback<Result<Facts>> done)
    : copies_(env, config, {config.other_site(site)}),
      standby_(env, config.nodes_of(config.other_site(site)),
               wire::first_record(config.first_source)) {
  for (const auto& [name, shard] : config.shards) {
    facts_.try_emplace(name);
    for (const std::string& node : config.copies_of(shard, site)) {
      sources_.emplace_back(env, name, node);
    }
  }
  auto on_keys = [this, done = std::move(done)](auto keys) mutable {
    const Status noted = note(std::move(keys));
    done(noted ? Result<Facts>(std::move(facts_)) : std::unexpected(noted.error()));
  };
  // The keys come last: a seal that still stands then was not broken by a disk that came back.
  const auto one_done =
      join(sources_.size() + 2, [this, env, on_keys = std::move(on_keys)](const Status&) mutable {
        env.etcd.get_prefix(mirror::kKeyPrefix, lifetime_.guard(std::move(on_keys)));
      });
  for (SourceLine& line : sources_) {
    line.ask({}, {}, [this, &line, one_done](const Result<proto::Reply>& reply) {
      note(line, reply);
      one_done(Status{});
    });
  }
  copies_.describe([this, one_done](const history::Answers& answers) {
    for (std::size_t i = 0; const history::Line* line : copies_.all()) {
      const auto& answer = answers[i++];
      auto& state = facts_.at(line->shard()).copies[line->node()].state;
      state = answer ? Result<history::proto::State>(answer->reply.state())
                     : std::unexpected(answer.error());
    }
    one_done(Status{});
  });
  standby_.ask_afresh([this, one_done](const admin::Answers& answers) {
    standby_answers_ = answers;
    one_done(Status{});
  });
}

void Inquiry::note_volumes(const std::string& shard, const std::string& node, CopyFacts& copy) {
  const auto status = standby_answers_.nodes.find(node);
  if (status == standby_answers_.nodes.end()) {
    if (copy.state) copy.state = fail("{} does not give its status", node);
    return;
  }
  for (const admin::proto::ShardStatus& held : status->second.shards()) {
    if (held.name() != shard) continue;
    for (const auto* names :
         {&held.pending_volumes(), &held.incomplete_volumes(), &held.withheld_volumes()}) {
      copy.unsound.insert(names->begin(), names->end());
    }
    copy.smaller.insert(held.pending_sizes().begin(), held.pending_sizes().end());
    for (const auto& [volume, size] : copy.smaller) copy.unsound.erase(volume);
  }
}

void Inquiry::note(const SourceLine& line, const Result<proto::Reply>& reply) {
  ShardFacts& shard = facts_.at(line.shard());
  if (reply && reply->standing().phase() != Standing::NOT_THE_SOURCE) {
    if (reply->standing().epoch() < shard.standing.epoch()) return;
    shard.node = line.node();
    shard.standing = reply->standing();
  } else if (shard.node.empty() && (!reply || shard.standing.problem().empty())) {
    shard.standing.set_problem(reply ? reply->standing().problem() : reply.error().message);
  }
}

Status Inquiry::note(Result<std::map<std::string, env::Entry>> keys) {
  TRY(keys);
  for (auto& [name, shard] : facts_) {
    auto key = mirror::parse_key(name, (*keys)[mirror::key_of(name)]);
    TRY(key);
    shard.key = std::move(*key);
    for (auto& [node, copy] : shard.copies) note_volumes(name, node, copy);
  }
  return {};
}

}  // namespace tidemark::restore
