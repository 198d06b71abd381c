#include "bench/xdp_generator.h"

#include <net/if.h>

#include "xdp/xdp_dispatcher.h"

namespace bifrost::bench {

Result<FileDescriptor> attach_xdp_instructions(const std::string& interface_name,
                                               std::span<const bpf_insn> instructions) {
  BpfOptions<bpf_prog_load_opts> options;
  options.expected_attach_type = BPF_XDP;
  options.prog_flags = BPF_F_XDP_HAS_FRAGS;
  FileDescriptor program(bpf_prog_load(BPF_PROG_TYPE_XDP, "bench", "MIT", instructions.data(),
                                       instructions.size(), &options));
  if (!program) return make_system_error("load", "an XDP program");
  BIFROST_TRY(replace_xdp_program(int(if_nametoindex(interface_name.c_str())), FileDescriptor(),
                                  program.get(), ""));
  return program;
}

Result<XdpGenerator> XdpGenerator::create(const std::string& target_interface,
                                          const std::string& idle_interface) {
  constexpr int16_t kSourceOffset = 26;
  XdpGenerator generator;
  generator.target_ = FileDescriptor(
      bpf_map_create(BPF_MAP_TYPE_PROG_ARRAY, "target", sizeof(int), sizeof(int), 1, nullptr));
  const auto instructions = std::to_array<bpf_insn>({
      // if (data + kSourceOffset + 4 > data_end) return XDP_ABORTED;
      {BPF_LDX | BPF_MEM | BPF_W, BPF_REG_2, BPF_REG_1, offsetof(xdp_md, data)},
      {BPF_LDX | BPF_MEM | BPF_W, BPF_REG_3, BPF_REG_1, offsetof(xdp_md, data_end)},
      {BPF_ALU64 | BPF_ADD, BPF_REG_2, 0, 0, kSourceOffset + 4},
      {BPF_JMP | BPF_JGT | BPF_X, BPF_REG_2, BPF_REG_3, 8},
      // source = source * 1664525 + 1013904223;
      {BPF_LDX | BPF_MEM | BPF_W, BPF_REG_3, BPF_REG_2, -4},
      {BPF_ALU | BPF_MUL | BPF_K, BPF_REG_3, 0, 0, 1664525},
      {BPF_ALU | BPF_ADD, BPF_REG_3, 0, 0, 1013904223},
      {BPF_STX | BPF_MEM | BPF_W, BPF_REG_2, BPF_REG_3, -4},
      // bpf_tail_call(context, &target, 0);
      {BPF_LD | BPF_IMM | BPF_DW, BPF_REG_2, BPF_PSEUDO_MAP_FD, 0, generator.target_.get()},
      {},
      {BPF_ALU64 | BPF_MOV | BPF_K, BPF_REG_3},
      {.code = BPF_JMP | BPF_CALL, .imm = BPF_FUNC_tail_call},
      {.code = BPF_ALU64 | BPF_MOV | BPF_K, .imm = XDP_ABORTED},
      {.code = BPF_JMP | BPF_EXIT},
  });
  BIFROST_ASSIGN(generator.program_, attach_xdp_instructions(idle_interface, instructions));
  const FileDescriptor target(
      bpf_prog_get_fd_by_id(query_xdp_program(int(if_nametoindex(target_interface.c_str())))));
  const std::array<int, 2> index_and_program = {0, target.get()};
  if (bpf_map_update_elem(generator.target_.get(), &index_and_program[0], &index_and_program[1],
                          BPF_ANY) != 0)
    return make_system_error("call the XDP program of", target_interface);
  return generator;
}

bool XdpGenerator::send_frames(std::span<uint8_t> frame, size_t count) const {
  BpfOptions<bpf_test_run_opts> options;
  options.data_in = options.data_out = frame.data();
  options.data_size_in = options.data_size_out = frame.size();
  options.repeat = int(count);
  return bpf_prog_test_run_opts(program_.get(), &options) == 0;
}

}  // namespace bifrost::bench
