# Purging rows
