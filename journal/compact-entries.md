# Compact entries
