import re
def sub(path, old, new, imp=None, n=1):
    s=open(path).read()
    assert old in s, (path, old)
    s=s.replace(old,new,n) if n else s.replace(old,new)
    for i in ([imp] if isinstance(imp,str) else imp or []):
        i=i if i.startswith('"') else '"github.com/kiwave/kvgate/internal/%s"'%i
        if i not in s:
            if 'import (' not in s:
                s=re.sub(r'import (".*")',r'import (\n\t\1\n)',s,1) if 'import "' in s else re.sub(r'(package \w+\n)',r'\1\nimport (\n)\n',s,1)
            s=re.sub(r'(import \((?:.*\n)*?)\)',lambda m:m[1]+'\t'+i+'\n)',s,1) if 'kiwave' in i else s.replace('import (\n','import (\n\t'+i+'\n',1)
    open(path,'w').write(s)
