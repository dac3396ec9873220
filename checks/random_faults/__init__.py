"""The parts of `check_random_faults.py`. A record is a directory with JSON lines of each client."""
