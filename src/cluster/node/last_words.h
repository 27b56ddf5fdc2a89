// What a standby's copy said of its image just before it was opened again. The image lies on the
// disk meanwhile and a promotion waits for it, so the copy goes on saying so. No I/O.
#pragma once

#include <vector>

#include "base/units.h"
#include "status/admin.pb.h"
#include "wire/record.h"

namespace tidemark::node {

class LastWords {
 public:
  explicit LastWords(Nanos boot_time) : said_at_(boot_time) {}

  // A commit may be on its way, so there is one for each cut that the copy has offered.
  void add(wire::SiteRecord record, admin::proto::ShardStatus status) {
    status.set_phase(admin::proto::ShardStatus::STARTING);
    status.clear_is_connected();
    words_.emplace_back(std::move(record), std::move(status));
  }

  // Where no word applies, nobody can tell yet whether the copy holds the record's image.
  void repeat(const wire::SiteRecord& record, Nanos boot_time,
              admin::proto::ShardStatus& status) const {
    for (auto [then, said] : words_) {
      then.set_floor(record.floor());
      if (!wire::same(then, record) || boot_time - said_at_ > kLongestOpening) continue;
      status.MergeFrom(said);
      const std::int64_t since = (boot_time - said_at_).count();
      if (said.has_lag_ns()) status.set_lag_ns(said.lag_ns() + since);
      if (said.has_image_age_ns()) status.set_image_age_ns(said.image_age_ns() + since);
      if (said.newest().has_lag_ns()) {
        status.mutable_newest()->set_lag_ns(said.newest().lag_ns() + since);
      }
      return;
    }
    status.set_is_slow_to_reopen(!words_.empty());
  }

 private:
  static constexpr Nanos kLongestOpening = 5s;  // After that its disk may be hung.

  Nanos said_at_;
  std::vector<std::pair<wire::SiteRecord, admin::proto::ShardStatus>> words_;
};

}  // namespace tidemark::node
