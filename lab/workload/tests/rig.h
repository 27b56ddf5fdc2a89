// Volumes in a scratch folder, served by real nbdkit processes, and images made from a record.
#pragma once

#include <gmock/gmock.h>
#include <sys/types.h>

#include <functional>
#include <string>
#include <vector>

#include "workload/check.h"
#include "workload/load.h"
#include "workload/record.h"

namespace tidemark::workload {

template <typename T>
T must(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

class Rig : public testing::Test {
 protected:
  static constexpr int kHosts = 3;
  static constexpr int kDatabases = 6;
  using Choice = std::function<bool(WriteId, const Write&)>;

  Rig();
  ~Rig() override;

  // `plugin` replaces the arguments that serve the rig's files.
  void start_host(int host, std::vector<std::string> plugin = {});
  void kill_host(int host);

  Record load();  // Runs `options_`.
  // Makes `folder` hold the chosen writes, applied in the order of their acknowledgements.
  void make_image(const std::string& folder, const Record& record, const Choice& chosen);
  CheckReport check_image(const Record& record, const Choice& chosen);
  CheckReport check_volumes(bool expect_all = true);  // Over NBD.

  std::string folder_;
  std::string volumes_;
  LoadOptions options_;

 private:
  void make_empty_volumes(const std::string& folder);

  std::vector<pid_t> hosts_ = std::vector<pid_t>(kHosts);
};

// The time by which this share of the record's writes had been submitted.
Nanos moment(const Record& record, double share);

inline auto submitted_before(Nanos cut) {
  return [cut](WriteId, const Write& write) { return write.submitted < cut; };
}

}  // namespace tidemark::workload
