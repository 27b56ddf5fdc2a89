#include "os/log_sink.h"

#include <gmock/gmock.h>
#include <spdlog/logger.h>
#include <unistd.h>

#include <array>

#include "os/descriptor.h"

namespace tidemark::os {
namespace {

TEST(LogSink, APipeThatNobodyReadsCostsLinesAndNoWait) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  const Descriptor reader(ends[0]);
  const Descriptor writer(ends[1]);
  spdlog::logger log("test", make_log_sink(writer.get()));
  log.set_pattern("%v");
  for (int line = 0; line < 40'000; ++line) log.info("{:099}", line);

  std::string text;
  const auto read_until = [&](std::string_view end) {
    for (std::array<char, 65536> part{}; !text.ends_with(end);) {
      const ssize_t count = read(reader.get(), part.data(), part.size());
      ASSERT_GT(count, 0);
      text.append(part.data(), count);
    }
  };
  read_until("was not being read\n");
  log.info("the last");
  read_until("the last\n");
  EXPECT_THAT(text, testing::StartsWith(fmt::format("{:099}\n{:099}\n", 0, 1)));
  EXPECT_LT(text.size(), 2'300'000);
}

}  // namespace
}  // namespace tidemark::os
