#include <cstdint>
#include <string_view>
#include <tuple>

#include "workload/content.h"
#include "workload/exports.h"
#include "workload/lag_watch.h"
#include "workload/manifest.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tidemark::workload;
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  std::ignore = parse_exports(text);
  std::ignore = parse_manifest(text);
  parse_lag_sample("west", text);
  if (size >= kSector) identify_sector(1, reinterpret_cast<const char*>(data));
  return 0;
}
