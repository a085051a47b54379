#!/bin/bash
#SBATCH --nodes=3-4 --ntasks-per-node=1 --exclusive
#SBATCH --no-kill --requeue --open-mode=append
# Five minutes before the time limit, the job saves and stops with code 75.
#SBATCH --signal=TERM@300
set -a  # The tasks get all these variables and functions.
source fleet.env
RINGSUM_LAUNCH=$SLURM_JOB_ID.${SLURM_RESTART_COUNT:-0}
# The id of an array's last task also names the whole array.
task=${SLURM_ARRAY_JOB_ID:-$SLURM_JOB_ID}${SLURM_ARRAY_TASK_ID:+_$SLURM_ARRAY_TASK_ID}
first_node=$SLURMD_NODENAME

agent() {
  trap : TERM USR1 USR2
  ringsum run --hosts 3 -- python train.py
  code=$?
  # If the first node has died, this script has died with it, so the other nodes do its work.
  [ $code = 75 ] && nodes=$(squeue -h -j "$task" -t RUNNING -o %N) && [ "$nodes" ] &&
    ! scontrol show hostnames "$nodes" | grep -qxF "$first_node" && conclude
  return $((code == 137 ? 1 : code))  # So 137 means that the task itself was killed.
}

conclude() {
  ringsum hosts --result
  code=$?
  # When a node reboots, srun may kill all the tasks, and leave no result.
  [[ $code = 75 || $code = 1 && $1 = 137 ]] && scontrol requeue "$task"
  return $code
}

# srun fails for any host that was lost on the way, so ask how the job itself has ended.
srun --no-kill --kill-on-bad-exit=0 --wait=0 bash -c agent || conclude $?
