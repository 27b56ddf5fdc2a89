#include "workload/findings.h"

#include <zstd.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/check.h"

namespace tidemark::workload {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Erased, write, zeroed_by)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(VolumeFinding, size, wrong_bytes)

namespace {
constexpr int kVersion = 1;
}

std::string encode_findings(const Record& record, const Findings& findings) {
  const nlohmann::json header{{"findings_version", kVersion},
                              {"record", record.fingerprint()},
                              {"volumes", findings.volumes},
                              {"erased", findings.erased}};
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> zstd(ZSTD_createCCtx(), ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(zstd.get(), ZSTD_c_checksumFlag, 1);
  std::string marks(ZSTD_compressBound(findings.marks.size()), 0);
  const std::size_t length = ZSTD_compress2(zstd.get(), marks.data(), marks.size(),
                                            findings.marks.data(), findings.marks.size());
  CHECK(ZSTD_isError(length) == 0);
  marks.resize(length);
  return header.dump() + '\n' + marks;
}

Status merge_findings(const Record& record, std::string_view encoded, Findings& into) try {
  const std::size_t newline = encoded.find('\n');
  const auto header = nlohmann::json::parse(encoded.substr(0, newline));
  if (const int version = header.at("findings_version"); version != kVersion) {
    return fail("findings version {} is not understood; this build reads {}", version, kVersion);
  }
  if (header.at("record") != record.fingerprint()) return fail("it is of another record");
  const std::string_view packed = encoded.substr(newline + 1);
  std::vector<std::uint8_t> marks(record.size());
  if (ZSTD_decompress(marks.data(), marks.size(), packed.data(), packed.size()) != marks.size()) {
    return fail("it is damaged");
  }
  std::ranges::transform(marks, into.marks, into.marks.begin(), std::bit_or());
  for (const Erased& erased : header.at("erased").get<std::vector<Erased>>()) {
    const auto known = [&](WriteId id) { return record.contains(id); };
    if (!known(erased.write) || !std::ranges::all_of(erased.zeroed_by, known)) {
      return fail("it is damaged");
    }
    into.erased.push_back(erased);
  }
  for (const auto& volume : header.at("volumes").get<decltype(into.volumes)>()) {
    if (!into.volumes.insert(volume).second) return fail("{} was read twice", volume.first);
  }
  return {};
} catch (const nlohmann::json::exception& error) {
  return fail("not a file of findings: {}", error.what());
}

}  // namespace tidemark::workload
