#!/bin/bash
# Usage: page.sh STEP... Each call runs the next step, and prints the next page of all steps' output.
touch /tmp/pages; index=$(( $(cat /tmp/step 2>/dev/null || echo 0) + 1 )); echo $index > /tmp/step
cd ../candidate; [[ -z ${!index} ]] || bash -c "${!index}" >> /tmp/pages 2>&1
offset=$(cat /tmp/offset 2>/dev/null || echo 0); tail -c +$((offset + 1)) /tmp/pages | head -c 1990 > /tmp/page
echo $((offset + $(stat -c %s /tmp/page))) > /tmp/offset; cat /tmp/page
