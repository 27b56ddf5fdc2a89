#include <cstddef>
#include <cstdint>
#include <string>
#include <tuple>

#include "etcd/checkup.h"
#include "etcd/gateway.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace tidemark::etcd;
  const std::string reply(data, data + size);
  std::ignore = parse_entries(reply);
  std::ignore = parse_swap(reply);
  std::ignore = parse_other_keys(reply);
  std::ignore = describe_refusal(reply);
  Condition condition;
  std::ignore = add_status(reply, condition);
  return 0;
}
