#include "group/edition.h"

#include <xxhash.h>

#include <algorithm>
#include <cerrno>

#include "base/birth.h"
#include "base/rules.h"
#include "config/load.h"
#include "env/whole_file.h"
#include "group/rosters.h"
#include "wire/members.h"
#include "wire/record.h"
#include "wire/warrant.h"

namespace tidemark::group {
namespace {

constexpr std::uint32_t kFormat = 1;
constexpr std::uint32_t kFormatWithRosters = 2;  // Releases up to 0.2.1 would put copies elsewhere.
constexpr std::uint64_t kMaxEditionBytes = 2 * config::kMaxConfigBytes;

std::uint64_t checksum_of(Edition edition) {
  edition.mutable_version()->clear_checksum();
  const Bytes bytes = edition.SerializeAsString();
  return XXH3_64bits(bytes.data(), bytes.size());
}

Bytes terms_of(Edition edition) {
  edition.mutable_version()->clear_checksum();
  edition.clear_warrant();
  return "config\n" + edition.SerializeAsString();
}

std::string path_in(const std::string& data_dir) { return data_dir + "/config"; }

}  // namespace

std::strong_ordering compare(const proto::Version& a, const proto::Version& b) {
  auto rank = [](const proto::Version& version) {
    const std::uint64_t epoch = rule_holds("order-configs-by-epoch") ? version.epoch() : 0;
    return std::tuple(epoch, version.serial(), version.checksum());
  };
  return rank(a) <=> rank(b);
}

Edition draft_of(const config::Document& file) {
  Edition draft;
  draft.set_text(file.text);
  return draft;
}

Edition make_edition(const config::Document& file, std::uint64_t epoch, std::uint64_t serial,
                     std::vector<Edition> earlier, Removals removals) {
  std::erase_if(earlier, [](const Edition& old) { return !is_accepted(old.version()); });
  std::ranges::sort(earlier, is_later);
  std::set<std::uint64_t>& retired = removals.shards;
  std::map<std::string, Edition::Birth> births;
  for (const Edition& old : earlier) {
    for (const Edition::Birth& birth : old.births()) {
      const auto [known, is_first] = births.emplace(birth.volume(), birth);
      // A node that has not taken the removal may still serve it.
      if (!is_first && known->second.is_removed() && !birth.is_removed()) known->second = birth;
    }
    retired.insert(old.retired().begin(), old.retired().end());
  }
  for (const std::string& name : removals.volumes) births[name];
  std::set<std::string> present;
  for (const auto& [name, shard] : file.config.shards) {
    retired.erase(std::to_underlying(wire::shard_id(name)));
    for (const config::Volume& volume : shard.volumes) {
      present.insert(volume.name);
      births[volume.name];
    }
  }
  Edition edition = draft_of(file);
  edition.set_format(kFormat);
  for (auto& [name, birth] : births) {
    const bool is_removed = !present.contains(name);
    if (is_removed && !birth.is_removed()) birth.set_stamp(epoch << 32 | serial);
    birth.set_volume(name);
    birth.set_stamp(known_birth(birth.stamp()));
    birth.set_is_removed(is_removed);
    *edition.add_births() = birth;
  }
  edition.mutable_retired()->Assign(retired.begin(), retired.end());
  edition.mutable_version()->set_epoch(epoch);
  edition.mutable_version()->set_serial(serial);
  edition.mutable_version()->set_checksum(checksum_of(edition));
  return edition;
}

bool is_first_of(const config::Document& file, const Edition& edition) {
  return terms_of(edition) == terms_of(make_edition(file, edition.version().epoch(), 1));
}

Status check_fits_etcd(const Edition& edition) {
  // The default of etcd's --max-request-bytes, less room for the signatures and the request.
  constexpr std::uint64_t kMostBytes = (1536 - 16) * kKiB;
  if (edition.ByteSizeLong() <= kMostBytes) return {};
  return fail("the config is {} bytes too large for etcd: shorten the file, as by its comments",
              edition.ByteSizeLong() - kMostBytes);
}

Status add_warrant(env::Network& network, Edition& edition) {
  if (!edition.rosters().empty()) edition.set_format(kFormatWithRosters);
  auto signature = network.sign(terms_of(edition));
  TRY(signature);
  edition.set_warrant(std::move(*signature));
  edition.mutable_version()->set_checksum(checksum_of(edition));
  return {};
}

Status check_warrant(env::Network& network, const Edition& edition) {
  return wire::check_warrant(network, terms_of(edition), edition.warrant());
}

Result<config::Document> open_edition(const Edition& edition, const config::Reader& read) {
  auto document = read(edition.text());
  TRY(document);
  std::map<std::string_view, std::uint64_t> births;
  for (const auto& birth : edition.births()) births[birth.volume()] = birth.stamp();
  for (auto& [name, shard] : document->config.shards) {
    for (config::Volume& volume : shard.volumes) volume.born = births[volume.name];
  }
  seat(document->config, unpack_rosters(edition.rosters()));
  return document;
}

Result<Edition> parse_edition(ByteView bytes) {
  Edition edition;
  if (!edition.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      edition.version().checksum() != checksum_of(edition)) {
    return std::unexpected(Error{"the stored config is damaged", EBADMSG});
  }
  TRY(wire::check_stored_format("the stored config", edition.format(), kFormatWithRosters));
  return edition;
}

Result<Edition> load_edition(env::Disk& disk, const std::string& data_dir) {
  const auto bytes = env::read_file(disk, path_in(data_dir), kMaxEditionBytes);
  TRY(bytes);
  TRY(disk.sync_folder(data_dir));  // A killed process may have left the rename unsynced.
  return parse_edition(*bytes);
}

Status store_edition(env::Disk& disk, const std::string& data_dir, const Edition& edition) {
  return env::replace_file(disk, path_in(data_dir), edition.SerializeAsString());
}

void read_accepted(env::Etcd& etcd, Callback<Result<Accepted>> done) {
  etcd.get(kKey, [done = std::move(done)](const Result<env::Entry>& entry) mutable {
    if (!entry) return done(std::unexpected(entry.error()));
    if (entry->value.empty()) return done(Accepted{.revision = entry->revision});
    auto edition = parse_edition(entry->value);
    if (!edition) return done(fail("in etcd, {}", edition.error().message));
    done(Accepted{std::move(*edition), entry->revision});
  });
}

}  // namespace tidemark::group
